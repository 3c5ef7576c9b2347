//! The event loop of the cluster: scheduled events in, and the state machines' actions out.

use std::time::Duration;

use vatrena_consensus::{Action, Input, Message, SyncToken, WalRecord};
use vatrena_types::{BlockHeader, ValidatorIndex};

use super::{BATCH_INTERVAL, Cluster, SYNC_LATENCY, draw_fraction, get_batch_id, milliseconds};

/// Deferred verifications ask for ticks at once, but each tick does some of them.
const MAX_TICKS_PER_STEP: usize = 200;

pub(super) enum Scheduled {
    /// An input that is lost if the validator restarts.
    Input {
        target: ValidatorIndex,
        instance: u64,
        input: Input,
    },
    /// A message that is lost if its connection closes.
    Delivery {
        sender: ValidatorIndex,
        target: ValidatorIndex,
        connection: u64,
        message: Message,
    },
    Sync {
        target: ValidatorIndex,
        instance: u64,
        token: SyncToken,
        records: Vec<WalRecord>,
    },
    Traffic,
}

impl Cluster {
    /// Advances time by one millisecond, and handles the events and ticks that are due.
    pub(super) fn run_step(&mut self) {
        self.now += milliseconds(1);
        for _ in 0..MAX_TICKS_PER_STEP {
            while let Some(entry) =
                (self.queue.first_entry()).filter(|entry| entry.key().0 <= self.now)
            {
                let scheduled = entry.remove();
                self.handle_scheduled(scheduled);
            }
            let mut due = self.list_running();
            due.retain(|&index| {
                let machine = self.get_validator(index).machine.as_ref().unwrap();
                machine.get_next_deadline() <= self.now
            });
            if due.is_empty() {
                return;
            }
            for index in due {
                self.apply_input(index, Input::Tick);
            }
        }
        panic!("a validator keeps asking for a tick in the past");
    }

    fn handle_scheduled(&mut self, scheduled: Scheduled) {
        match scheduled {
            Scheduled::Input {
                target,
                instance,
                input,
            } => {
                if self.get_validator(target).instance == instance {
                    self.apply_input(target, input);
                }
            }
            Scheduled::Delivery {
                sender,
                target,
                connection,
                message,
            } => {
                if self
                    .links
                    .get(&(sender, target))
                    .is_some_and(|link| link.0 == connection)
                {
                    self.apply_input(
                        target,
                        Input::Message {
                            peer: sender,
                            message,
                        },
                    );
                }
            }
            Scheduled::Sync {
                target,
                instance,
                token,
                records,
            } => {
                let validator = &mut self.validators[target];
                if validator.instance == instance && validator.machine.is_some() {
                    validator.synced_records = records;
                    self.apply_input(target, Input::Synced(token));
                }
            }
            Scheduled::Traffic => {
                let running = self.list_running();
                for &lane in running
                    .iter()
                    .filter(|lane| self.active_lanes.contains(lane))
                    .collect::<Vec<_>>()
                {
                    let batch_times = &mut self.validators[lane].batch_times;
                    batch_times.push(self.now);
                    let batch = get_batch_id(lane, batch_times.len() as u64);
                    for &holder in &running {
                        let delay = if holder == lane {
                            SYNC_LATENCY
                        } else {
                            self.bulk_delay
                                + self.bulk_jitter.mul_f64(draw_fraction((batch, holder)))
                        };
                        self.schedule_input(holder, delay, Input::Held(batch));
                    }
                }
                self.schedule_event(self.now + BATCH_INTERVAL, Scheduled::Traffic);
            }
        }
    }

    fn schedule_event(&mut self, time: Duration, scheduled: Scheduled) {
        self.sequence += 1;
        self.queue.insert((time, self.sequence), scheduled);
    }

    pub(super) fn schedule_input(&mut self, target: ValidatorIndex, delay: Duration, input: Input) {
        let instance = self.get_validator(target).instance;
        self.schedule_event(
            self.now + delay,
            Scheduled::Input {
                target,
                instance,
                input,
            },
        );
    }

    pub fn apply_input(&mut self, index: ValidatorIndex, input: Input) {
        let mut now = self.get_time();
        now.wall_ms =
            (now.wall_ms).saturating_add_signed(self.get_validator(index).clock_offset_ms);
        let Some(machine) = &mut self.validators[index].machine else {
            return;
        };
        machine.handle_input(now, input);
        for action in std::iter::from_fn(|| machine.poll_action()).collect::<Vec<_>>() {
            self.execute_action(index, action);
        }
    }

    fn execute_action(&mut self, index: ValidatorIndex, action: Action) {
        let validator = &mut self.validators[index];
        let reencode_record =
            |record: &WalRecord| WalRecord::decode_record(&record.encode_record()).unwrap();
        match action {
            Action::Send {
                recipients,
                message,
                ..
            } => {
                let size = self.committee.get_size();
                let message =
                    Message::decode_bounded(&message.encode_bounded(size).unwrap(), size).unwrap();
                for target in recipients.iter() {
                    self.send_message(index, target, message.clone());
                }
            }
            Action::StartBarrier(token) => {
                let started_at = self.now;
                self.schedule_input(
                    index,
                    Duration::ZERO,
                    Input::BarrierPassed { token, started_at },
                );
            }
            Action::AppendWal(record) => validator.written_records.push(reencode_record(&record)),
            Action::RewriteWal(records) => {
                validator.written_records = records.iter().map(reencode_record).collect()
            }
            Action::SyncWal(token) => {
                let (instance, records) = (validator.instance, validator.written_records.clone());
                let latency = SYNC_LATENCY + validator.sync_delay;
                self.schedule_event(
                    self.now + latency,
                    Scheduled::Sync {
                        target: index,
                        instance,
                        token,
                        records,
                    },
                );
            }
            Action::Finalized(block) => self.store_block(index, block.header),
            Action::HeaderRecovered(header) => validator.recovered_headers.push(header),
            Action::Report(event) => validator.events.push(event),
            Action::SafetyViolation { .. } => panic!("validator {index} reports {action:?}"),
            Action::FinalityRestored
            | Action::Acknowledged { .. }
            | Action::Equivocation(_)
            | Action::CheckCertificate(_) => {}
        }
    }

    fn send_message(
        &mut self,
        sender: ValidatorIndex,
        target: ValidatorIndex,
        mut message: Message,
    ) {
        if let Some(extra_delay) = (self.filter)(sender, target, &mut message)
            && let Some((connection, last_arrival)) = self.links.get_mut(&(sender, target))
        {
            *last_arrival = (self.now + self.control_delay + extra_delay).max(*last_arrival);
            let (time, connection) = (*last_arrival, *connection);
            self.schedule_event(
                time,
                Scheduled::Delivery {
                    sender,
                    target,
                    connection,
                    message,
                },
            );
        }
    }

    fn store_block(&mut self, index: ValidatorIndex, header: BlockHeader) {
        let hash = *self.chain.entry(header.height).or_insert(header.get_hash());
        assert_eq!(hash, header.get_hash(), "fork at height {}", header.height);
        let validator = &mut self.validators[index];
        assert!(
            header.height > validator.emitted_height,
            "height {} does not ascend",
            header.height
        );
        let lane_height = header.lanes[index].height as usize;
        let created = validator
            .batch_times
            .get(validator.latencies.len()..lane_height)
            .unwrap_or_default();
        validator
            .latencies
            .extend(created.iter().map(|created_at| self.now - *created_at));
        validator.emitted_height = header.height;
        validator.stored_blocks.insert(header.height, header);
        while validator
            .stored_blocks
            .contains_key(&(validator.contiguous_height + 1))
        {
            validator.contiguous_height += 1;
        }
        let input = Input::LogStored {
            contiguous_height: validator.contiguous_height.min(self.stored_height_limit),
            emitted_height: validator.emitted_height.min(self.stored_height_limit),
        };
        self.schedule_input(index, SYNC_LATENCY, input);
    }
}
