//! The thread that performs the disk writes of consensus, with group commit.

use std::{
    collections::VecDeque,
    convert::Infallible,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, anyhow};
use vatrena_consensus::{Equivocation, SyncToken, WalRecord};
use vatrena_network::Waker;
use vatrena_runtime::{QueueReceiver, QueueSender, STOP_CHECK_INTERVAL, Supervisor};
use vatrena_storage::{NodeDirectory, Wal};
use vatrena_types::Committee;

use super::{ControlContext, evidence};

/// Several minutes of records. A disk that falls further behind counts as failed.
const QUEUE_CAPACITY_BYTES: usize = 256 << 20;
/// After a power loss, damage to the records of this last period may pass for a torn tail.
const WATERMARK_SYNC_INTERVAL: Duration = Duration::from_millis(500);

pub(super) enum WalCommand {
    Append(WalRecord),
    Rewrite(Vec<WalRecord>),
    Sync(SyncToken),
    StoreEvidence(Box<Equivocation>, Arc<Committee>),
    /// Ends the thread, which then drops the sender.
    Close(mpsc::Sender<Infallible>),
}

pub(super) struct SyncCompletion {
    pub token: SyncToken,
    pub duration: Duration,
}

/// The control thread's end of the queues.
pub(super) struct WalHandle {
    commands: QueueSender<Vec<WalCommand>>,
    completions: QueueReceiver<SyncCompletion>,
    pending_commands: Vec<WalCommand>,
    max_record_bytes: usize,
    /// The syncs that have not completed, with the times of their requests.
    open_syncs: VecDeque<(SyncToken, Instant)>,
}

impl WalHandle {
    pub fn push_command(&mut self, command: WalCommand) {
        if let WalCommand::Sync(token) = command {
            self.open_syncs.push_back((token, Instant::now()));
        }
        self.pending_commands.push(command);
    }

    /// Hands the pushed commands to the thread, with one wake-up.
    pub fn submit_commands(&mut self) -> Result<()> {
        if self.pending_commands.is_empty() {
            return Ok(());
        }
        let commands = std::mem::take(&mut self.pending_commands);
        let count_records = |command: &WalCommand| match command {
            WalCommand::Rewrite(records) => records.len(),
            _ => 1,
        };
        let heap_bytes = commands.iter().map(count_records).sum::<usize>() * self.max_record_bytes;
        (self.commands.try_push(commands, heap_bytes)).map_err(|_| {
            anyhow!("{QUEUE_CAPACITY_BYTES} bytes wait for the write-ahead log; its disk does not respond")
        })
    }

    /// Returns once the thread has executed every command, and has closed the log.
    pub fn close_log(mut self, supervisor: &Supervisor) -> Result<()> {
        let (sender, receiver) = mpsc::channel();
        self.push_command(WalCommand::Close(sender));
        self.submit_commands()?;
        while !supervisor.is_stopping()
            && receiver.recv_timeout(STOP_CHECK_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout)
        {
        }
        Ok(())
    }

    pub fn pop_completion(&mut self) -> Option<SyncCompletion> {
        let completion = self.completions.try_pop()?;
        (self.open_syncs).retain(|&(token, _)| token > completion.token);
        Some(completion)
    }

    /// Returns the age of the oldest open sync, which includes the writes before it.
    pub fn get_sync_wait(&self, now: Instant) -> Duration {
        (self.open_syncs.front()).map_or(Duration::ZERO, |&(_, requested_at)| now - requested_at)
    }
}

pub(crate) fn open_wal(directory: &NodeDirectory) -> Result<(Wal, Vec<WalRecord>)> {
    let directory = directory.get_wal_directory();
    let (wal, records) = Wal::open(&directory)?;
    let records = records
        .iter()
        .map(|record| WalRecord::decode_record(record));
    let records = (records.collect::<Result<_, _>>())
        .with_context(|| format!("cannot replay {}", directory.display()))?;
    Ok((wal, records))
}

/// Opens the log and starts its thread. Returns the handle and the replayed records.
pub(super) fn start_thread(
    context: &Arc<ControlContext>,
    waker: Waker,
) -> Result<(WalHandle, Vec<WalRecord>)> {
    let (mut wal, records) = open_wal(&context.directory)?;
    let (command_sender, command_receiver) = context
        .supervisor
        .create_queue("wal_commands", QUEUE_CAPACITY_BYTES);
    let (completion_sender, completions) = context
        .supervisor
        .create_queue("wal_completions", QUEUE_CAPACITY_BYTES);
    completions.set_waker(move || waker.wake());
    let handle = WalHandle {
        commands: command_sender,
        completions,
        pending_commands: Vec::new(),
        open_syncs: VecDeque::new(),
        max_record_bytes: vatrena_consensus::get_message_limit(
            context.membership.get_value().committee.get_size(),
        ),
    };
    let context = context.clone();
    context
        .supervisor
        .clone()
        .spawn_responsive_thread("wal", move |supervisor| {
            super::raise_thread_priority();
            let mut watermark_synced_at = Instant::now();
            while !supervisor.is_stopping() {
                let first_commands = command_receiver.pop_with_timeout(STOP_CHECK_INTERVAL);
                let mut commands: Vec<_> = first_commands
                    .into_iter()
                    .chain(command_receiver.drain_items())
                    .flatten()
                    .collect();
                let close_command =
                    commands.pop_if(|command| matches!(command, WalCommand::Close(_)));
                if let Some(completion) = execute_commands(&context, &mut wal, commands)? {
                    // A later completion stands in for a dropped one.
                    completion_sender.push_or_drop(completion, 0);
                }
                if watermark_synced_at.elapsed() >= WATERMARK_SYNC_INTERVAL {
                    wal.sync_watermark()?;
                    watermark_synced_at = Instant::now();
                }
                if let Some(WalCommand::Close(sender)) = close_command {
                    drop((wal, sender));
                    break;
                }
            }
            Ok(())
        })?;
    Ok((handle, records))
}

/// Executes `commands` in order, with at most one sync after all of them.
fn execute_commands(
    context: &ControlContext,
    wal: &mut Wal,
    commands: Vec<WalCommand>,
) -> Result<Option<SyncCompletion>> {
    let started_at = Instant::now();
    let mut last_token = None;
    for command in commands {
        match command {
            WalCommand::Append(record) => wal.append_record(&record.encode_record())?,
            WalCommand::Rewrite(records) => {
                wal.rewrite_records(records.iter().map(WalRecord::encode_record))?
            }
            WalCommand::Sync(token) => last_token = Some(token),
            WalCommand::Close(_) => unreachable!("no command follows it"),
            WalCommand::StoreEvidence(equivocation, committee) => {
                let directory = context.directory.get_evidence_directory();
                evidence::write_file(&directory, &committee, &equivocation)?;
            }
        }
    }
    let Some(token) = last_token else {
        return Ok(None);
    };
    wal.sync_records()?;
    Ok(Some(SyncCompletion {
        token,
        duration: started_at.elapsed(),
    }))
}
