//! Writing, compacting and replaying the write-ahead log.

use vatrena_types::BlockHeader;

use super::{Consensus, View};
use crate::{Action, Event, SyncToken, WalRecord, ledger_clock::ORDINARY_OUTAGE_MS};

impl Consensus {
    pub(super) fn append_record(&mut self, record: WalRecord) -> SyncToken {
        self.actions.push_back(Action::AppendWal(record));
        self.wal.append_count += 1;
        self.wal.register_write()
    }

    /// Appends `header` unless the log has it, and returns the token that makes it durable.
    pub(super) fn log_header(&mut self, header: &BlockHeader) -> SyncToken {
        self.headers
            .get_sync_token(&header.get_hash())
            .unwrap_or_else(|| {
                let token = self.append_record(WalRecord::Header(header.clone()));
                self.headers.mark_logged(header, token);
                token
            })
    }

    pub(super) fn request_sync(&mut self) {
        if let Some(token) = self.wal.take_sync_request(self.clock.now) {
            self.actions.push_back(Action::SyncWal(token));
        }
    }

    pub(super) fn compact_wal(&mut self) {
        // Waiting for as many appends as the last checkpoint had records bounds write amplification.
        if self.wal.append_count >= self.checkpoint_record_count.max(self.wal.checkpoint_length) {
            self.rewrite_wal();
        }
    }

    fn rewrite_wal(&mut self) -> SyncToken {
        let records = self.build_checkpoint();
        self.wal.append_count = 0;
        self.wal.checkpoint_length = records.len();
        self.actions.push_back(Action::RewriteWal(records));
        self.wal.register_write()
    }

    pub(super) fn build_checkpoint(&self) -> Vec<WalRecord> {
        let tip = &self.finality.tip;
        let mut records = vec![match self.has_lost_data {
            true => WalRecord::DataLost,
            false => WalRecord::Joined,
        }];
        let epoch = self.committee.get_epoch();
        records.extend((epoch > 0).then_some(WalRecord::Epoch(epoch)));
        // A confirmed time far ahead of the wall clock was wrong, and would disable C7's check until then.
        let time_ms = self.confirmed_time_ms;
        if (1..=self.clock.wall_ms + ORDINARY_OUTAGE_MS).contains(&time_ms) {
            records.push(WalRecord::ClockConfirmed { time_ms });
        }
        records.extend(
            self.view
                .entry_certificate
                .clone()
                .map(WalRecord::ViewEnded),
        );
        records.extend(self.lock.as_ref().map(WalRecord::from_lock));
        if let Some(certificate) = &self.finality.certificate {
            records.push(WalRecord::Finalized(certificate.clone()));
            records.push(WalRecord::Header(tip.clone()));
        }
        records.extend(
            self.headers
                .iter_logged_headers(tip.height)
                .cloned()
                .map(WalRecord::Header),
        );
        records
    }

    /// Restores the view, the lock and the headers. The log is trusted, so nothing is verified.
    pub(super) fn recover_state(&mut self, records: impl IntoIterator<Item = WalRecord>) {
        // After a crash of the process alone, replayed records may be in the page cache only.
        let mut token = self.wal.register_write();
        let records: Vec<_> = records.into_iter().collect();
        let (epoch, log_epoch) = (self.committee.get_epoch(), WalRecord::find_epoch(&records));
        assert!(
            log_epoch <= epoch,
            "the log is of epoch {log_epoch}, the committee of {epoch}"
        );
        self.has_lost_data = WalRecord::shows_lost_data(&records);
        let (mut entry_certificate, mut has_mark) = (None, false);
        for record in records {
            self.wal.append_count += 1;
            match record {
                WalRecord::Joined | WalRecord::DataLost => has_mark = true,
                WalRecord::ClockConfirmed { time_ms } => self.confirmed_time_ms = time_ms,
                WalRecord::Epoch(_) => {}
                _ if log_epoch < epoch => {}
                WalRecord::ViewEnded(certificate) => entry_certificate = Some(certificate),
                WalRecord::Lock(_) | WalRecord::FastLock(_) | WalRecord::VoterSetLock(_) => {
                    self.lock = record.get_lock()
                }
                WalRecord::Header(header) => self.headers.mark_logged(&header, token),
                WalRecord::Finalized(certificate) => {
                    self.finality
                        .insert_certificate(certificate, self.clock.now);
                }
            }
        }
        if self.has_lost_data {
            self.append_record(WalRecord::DataLost);
            self.report_event(Event::DataLost);
        } else if !has_mark {
            // The log is of version 1 or 2, so an operator is upgrading this validator.
            self.confirmed_time_ms = self.clock.wall_ms;
            self.append_record(WalRecord::Joined);
        }
        if log_epoch < epoch {
            token = self.rewrite_wal();
        }
        self.lock_token = token;
        self.view = View::new(
            entry_certificate,
            &self.committee,
            &self.settings,
            self.clock.now,
        );
        self.open_view(token);
    }
}
