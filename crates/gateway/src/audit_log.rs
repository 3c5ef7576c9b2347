//! One JSON line on standard output for each POST. The ledger shows what was sent, but not which hub has sent it.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use vatrena_payment_file::{Action, Request, TransferIds, TransferStatus};
use vatrena_payments::Report;
use vatrena_types::Digest;

use crate::error::HttpError;

/// Beyond this, no POST is admitted. Those in progress still add their lines.
const MAX_UNWRITTEN_BYTES: usize = 16 << 20;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Backlog {
    lines: Vec<u8>,
    /// Of `lines`, and of the write in progress.
    unwritten_bytes: usize,
}

#[derive(Default)]
pub struct AuditLog(watch::Sender<Backlog>);

#[derive(Default, Serialize)]
pub struct AuditLine {
    time: String,
    pub hub: Option<String>,
    pub public_key_sha256: Option<Digest>,
    pub body_sha256: Option<Digest>,
    #[serde(rename = "type")]
    message_type: Option<&'static str>,
    /// Absent if the hub has closed its request before the answer.
    pub http_status: Option<u16>,
    transactions: Vec<AuditedTransaction>,
}

/// A return, a recall and a refusal have their own id, and any other transaction those of its payment.
#[derive(Default, Serialize)]
struct AuditedTransaction {
    id: Option<Box<str>>,
    uetr: Option<Box<str>>,
    status: Option<&'static str>,
    reason: Option<String>,
}

impl AuditLine {
    pub fn record_request(&mut self, request: &Request) {
        let convert_ids = |ids: &TransferIds| AuditedTransaction {
            id: (ids.transaction_id.clone()).or_else(|| ids.instruction_id.clone()),
            uetr: ids.uetr.clone(),
            ..AuditedTransaction::default()
        };
        self.message_type = Some(request.get_message_type().get_name());
        self.transactions = match request {
            Request::Transfers(file) => {
                let transfers = file.messages.iter().flat_map(|message| &message.transfers);
                transfers.map(convert_ids).collect()
            }
            Request::References(message) => (message.references.iter())
                .map(|reference| match &reference.action {
                    Action::FollowUp(fields) => AuditedTransaction {
                        id: Some(fields.id.as_str().into()),
                        ..AuditedTransaction::default()
                    },
                    _ => convert_ids(&reference.ids),
                })
                .collect(),
        };
    }

    pub fn record_statuses(&mut self, reports: &[Report]) {
        for (transaction, (_, status)) in self.transactions.iter_mut().zip(reports) {
            transaction.status = Some(status.get_code());
            if let TransferStatus::Rejected(reason) | TransferStatus::Pending(Some(reason)) = status
            {
                transaction.reason = Some(reason.code.as_str().to_owned());
            }
        }
    }
}

/// Appends its line when it is dropped, so that a cancelled request has one too.
pub struct PendingLine<'a> {
    log: &'a AuditLog,
    pub line: AuditLine,
}

impl Drop for PendingLine<'_> {
    fn drop(&mut self) {
        self.line.time = format!("{:.3}", jiff::Timestamp::now());
        let mut text = serde_json::to_vec(&self.line).expect("a line has only texts and numbers");
        text.push(b'\n');
        self.log.0.send_modify(|backlog| {
            backlog.unwritten_bytes += text.len();
            backlog.lines.append(&mut text);
        });
    }
}

/// A blocked write to [`io::Stdout`] would hold its lock, which the exit of the process needs.
pub fn open_standard_output() -> io::Result<File> {
    Ok(io::stdout().as_fd().try_clone_to_owned()?.into())
}

impl AuditLog {
    /// Fails while standard output is blocked or failing. The request must then send nothing.
    pub fn begin_line(&self) -> Result<PendingLine<'_>, HttpError> {
        self.check_backlog()?;
        Ok(PendingLine {
            log: self,
            line: AuditLine::default(),
        })
    }

    pub fn check_backlog(&self) -> Result<(), HttpError> {
        match self.0.borrow().unwritten_bytes {
            ..=MAX_UNWRITTEN_BYTES => Ok(()),
            size_bytes => Err(HttpError::create_unavailable(format_args!(
                "standard output has not taken {size_bytes} bytes of the audit log"
            ))),
        }
    }

    pub async fn write_lines<W: Write + 'static>(&self, open_output: fn() -> io::Result<W>) {
        let mut changes = self.0.subscribe();
        loop {
            // The sender is a field of `self`, so the wait cannot fail.
            _ = changes.wait_for(|backlog| !backlog.lines.is_empty()).await;
            let mut lines = Arc::default();
            (self.0).send_modify(|backlog| lines = Arc::new(std::mem::take(&mut backlog.lines)));
            let write_chunk = || {
                let lines = lines.clone();
                spawn_blocking(move || open_output()?.write_all(&lines))
            };
            while let Ok(Err(error)) = write_chunk().await {
                tracing::error!("cannot write the audit log to standard output: {error}");
                sleep(RETRY_DELAY).await;
            }
            (self.0).send_modify(|backlog| backlog.unwritten_bytes -= lines.len());
        }
    }

    /// Waits for a concurrent [`Self::write_lines`].
    pub async fn flush_lines(&self) {
        let mut changes = self.0.subscribe();
        let flush = changes.wait_for(|backlog| backlog.unwritten_bytes == 0);
        _ = timeout(FLUSH_TIMEOUT, flush).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_request_is_admitted_until_the_backlog_is_written() {
        let log = AuditLog::default();
        let mut line_count = 0;
        while let Ok(mut pending) = log.begin_line() {
            pending.line.hub = Some("x".repeat(1 << 20));
            line_count += 1;
        }
        assert_eq!(line_count, MAX_UNWRITTEN_BYTES >> 20);
        let mut changes = log.0.subscribe();
        tokio::select! {
            () = log.write_lines(|| Ok(io::sink())) => unreachable!("it never returns"),
            _ = changes.wait_for(|backlog| backlog.unwritten_bytes == 0) => {}
        }
        assert!(log.begin_line().is_ok());
    }
}
