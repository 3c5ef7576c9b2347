//! Drives the real [`Certifier`] and its server. Execution itself is deterministic and has tests of
//! its own, so here every transaction settles.

use std::{convert::Infallible, sync::Arc, time::Duration};

use vatrena_ledger::{BatchResults, BlockResults, Certificates, ResultRecord, create_state_header};
use vatrena_replica::certification::{
    Action, Certifier, Config, Input, LogProgress, MAX_BACKLOG_BLOCKS, RecordStore, ResultServer,
};
use vatrena_types::{Batch, Digest, Height, Outcome};

use super::{
    Failure, PaymentStage, Scenario, World,
    disk::File,
    event::Machine,
    host::{Host, HostIndex},
};

/// Every block at a multiple of this height is a checkpoint.
const CHECKPOINT_PERIOD: u64 = 16;

/// The result store, whose record at each index is that of the next height.
struct Records<'a> {
    file: &'a mut File<(Certificates, Vec<BatchResults>)>,
    now: Duration,
}

impl RecordStore for Records<'_> {
    type Error = Infallible;

    fn read_record(&self, height: Height) -> Result<Option<ResultRecord>, Infallible> {
        Ok((Height(1)..=self.get_stored_height())
            .contains(&height)
            .then(|| {
                let (certificates, batches) = self.file.get_entry(height.0 as usize - 1).clone();
                ResultRecord {
                    certificates,
                    batches,
                }
            }))
    }

    fn write_record(
        &mut self,
        certificates: &Certificates,
        batches: &[BatchResults],
    ) -> Result<(), Infallible> {
        assert_eq!(
            certificates.results.statement.height,
            self.get_stored_height() + 1
        );
        self.file
            .append_entry(self.now, (certificates.clone(), batches.to_vec()));
        Ok(())
    }

    fn get_stored_height(&self) -> Height {
        Height(self.file.get_length() as u64)
    }
}

pub(super) struct ExecutionThread {
    certifier: Certifier,
    server: ResultServer,
    executed_height: Height,
    pub certified_height: Height,
    complete_height: Height,
}

impl ExecutionThread {
    /// Resumes at the last checkpoint that has survived, where the node would have a snapshot.
    pub fn recover(host: &Host, scenario: &Scenario) -> Self {
        let config = Config {
            committee: host.signer.get_committee().clone(),
            parameters: scenario.parameters,
            role: host.get_role(),
            peers: host.list_peers(),
        };
        let stored_height =
            (host.disk.results.get_length()).min(host.disk.assembled.get_length()) as u64;
        // A boundary block is no checkpoint.
        let has_boundary = (stored_height.checked_sub(1))
            .is_some_and(|index| host.disk.assembled.get_entry(index as usize).0.ends_epoch());
        let stored_height = stored_height - u64::from(has_boundary);
        let height = Height(stored_height - stored_height % CHECKPOINT_PERIOD);
        Self {
            certifier: Certifier::new(config, height),
            server: ResultServer::default(),
            executed_height: height,
            certified_height: height,
            complete_height: height,
        }
    }
}

impl World {
    fn borrow_execution(&mut self, host: HostIndex) -> (&mut ExecutionThread, Records<'_>) {
        let Host { process, disk, .. } = &mut self.hosts[host];
        let process = process
            .as_mut()
            .expect("events of a stopped process are dropped");
        let records = Records {
            file: &mut disk.results,
            now: self.now,
        };
        (&mut process.execution, records)
    }

    pub fn apply_certifier_input(&mut self, host: HostIndex, input: Input) {
        let now = self.read_monotonic_time(host);
        let (thread, records) = self.borrow_execution(host);
        if let Err(error) = thread.certifier.handle_input(now, input, &records) {
            let validator = self.hosts[host].get_validator();
            self.report_failure(Failure::Divergence(validator, error.to_string()));
        }
    }

    fn execute_blocks(&mut self, host: HostIndex) {
        let assembled_height = Height(self.hosts[host].disk.assembled.get_length() as u64);
        while let thread = &mut self.get_process(host).execution
            && thread.executed_height
                < assembled_height.min(thread.complete_height + MAX_BACKLOG_BLOCKS as u64)
        {
            let index = thread.executed_height.0 as usize;
            let has_earlier_results = thread.complete_height == thread.executed_height;
            let block = &self.hosts[host].disk.assembled.get_entry(index).0.clone();
            if block.ends_epoch() && !has_earlier_results {
                return;
            }
            self.get_process(host).execution.executed_height += 1;
            self.prepare_result_signature(host, block);
            let disk = &self.hosts[host].disk;
            let (_, locations) = disk.assembled.get_entry(index);
            let execute_batch = |&location| {
                let batch: &Arc<Batch> = disk.batches.get_entry(location);
                BatchResults::new(
                    batch,
                    vec![Outcome::Settled; batch.get_transactions().len()],
                    false,
                )
            };
            let is_checkpoint =
                block.height.is_multiple_of(CHECKPOINT_PERIOD) && !block.ends_epoch();
            let state = is_checkpoint.then(|| create_state_header(block, Digest::ZERO));
            let input = Input::Executed {
                block: block.clone(),
                results: BlockResults::new(locations.iter().map(execute_batch).collect()),
                is_checkpoint,
            };
            for input in [input].into_iter().chain(state.map(Input::StateHashed)) {
                self.apply_certifier_input(host, input);
            }
        }
    }

    pub fn run_execution(&mut self, host: HostIndex) {
        self.execute_blocks(host);
        let now = self.read_monotonic_time(host);
        let progress = LogProgress {
            assembled_height: Height(self.hosts[host].disk.assembled.get_length() as u64),
            finalized_height: self.get_process(host).status.finalized_height,
        };
        let (thread, mut records) = self.borrow_execution(host);
        let Ok(()) = thread.certifier.handle_timers(now, progress, &mut records);
        while let Some(action) = self.get_process(host).execution.certifier.poll_action() {
            self.perform_certifier_action(host, action);
        }
        let (thread, records) = self.borrow_execution(host);
        let Ok(response) = thread.server.serve_request(&records);
        let deadline = match thread.server.has_waiting_requests() {
            true => now,
            false => thread.certifier.get_next_deadline(now),
        };
        if let Some(input) = response {
            self.post_bulk_input(host, input);
        }
        self.schedule_timer(host, Machine::Execution, deadline);
    }

    fn perform_certifier_action(&mut self, host: HostIndex, action: Action) {
        match action {
            Action::Control(input) => self.post_control_input(host, input),
            Action::Bulk(input) => self.post_bulk_input(host, input),
            Action::Serve(peer, request) => self
                .get_process(host)
                .execution
                .server
                .handle_request(peer, request),
            Action::Certified { block, .. } => {
                let certificate = block.get_certificate();
                let height = certificate.statement.height;
                self.trace_item(host, &("settled", height));
                self.get_process(host).execution.certified_height = height;
                if !self.hosts[host].is_byzantine {
                    self.check_result_certificate(host, certificate);
                    let (header, _) = self.hosts[host]
                        .disk
                        .assembled
                        .get_entry(height.0 as usize - 1);
                    (self.payments).record_block(PaymentStage::Settlement, host, header, self.now);
                }
            }
            Action::Complete(state) => {
                self.get_process(host).execution.complete_height += 1;
                if state.is_some() {
                    self.hosts[host].disk.results.sync_all();
                }
            }
        }
    }
}
