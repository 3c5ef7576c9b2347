//! Drives the real [`HeaderSync`] and its server over a simulated block store.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use vatrena_replica::{
    header_sync::{Action, HeaderStore, HeaderSync, Server, message::get_chunk_length},
    routing::{ChainInput, ControlInput},
};
use vatrena_types::{FinalizedBlock, Height, HeightSet};

use super::{
    Failure, Mark, World,
    event::{Machine, ProcessEvent},
    host::{Host, HostIndex},
};

/// The readable content of the block store.
#[derive(Default)]
pub(super) struct BlockIndex {
    blocks: BTreeMap<Height, FinalizedBlock>,
    heights: HeightSet,
    /// Stored, and yet to be appended to the simulated file.
    unwritten: Vec<FinalizedBlock>,
}

impl HeaderStore for BlockIndex {
    type Error = Infallible;

    fn get_block(&self, height: Height) -> Option<FinalizedBlock> {
        self.blocks.get(&height).cloned()
    }

    fn get_heights(&self) -> HeightSet {
        self.heights.clone()
    }

    fn get_contiguous_height(&self) -> Height {
        self.heights.get_contiguous_height()
    }

    fn get_corrupt_heights(&self) -> BTreeSet<Height> {
        BTreeSet::new()
    }

    fn put_block(&mut self, block: &FinalizedBlock) -> Result<bool, Infallible> {
        let is_new = (self.blocks.get(&block.header.height))
            .is_none_or(|stored| stored.certificate.is_none() && block.certificate.is_some());
        if is_new {
            self.heights.insert_height(block.header.height);
            self.blocks.insert(block.header.height, block.clone());
            self.unwritten.push(block.clone());
        }
        Ok(is_new)
    }
}

pub(super) struct ChainThread {
    pub blocks: BlockIndex,
    machine: HeaderSync,
    server: Server,
}

impl ChainThread {
    pub fn recover(host: &mut Host, now: Duration, seed: u64) -> Self {
        // The node syncs the store before it reports its height to consensus.
        host.disk.blocks.sync_all();
        let mut blocks = BlockIndex::default();
        for block in host.disk.blocks.iter_entries() {
            let Ok(_) = blocks.put_block(block);
        }
        blocks.unwritten.clear();
        let committee = host.signer.get_committee();
        Self {
            blocks,
            machine: HeaderSync::new(
                now,
                committee.clone(),
                &host.get_role(),
                &host.list_peers(),
                seed,
            ),
            server: Server::new(get_chunk_length(committee)),
        }
    }
}

impl World {
    pub fn apply_chain_input(&mut self, host: HostIndex, input: ChainInput) {
        let is_from_peer = matches!(input, ChainInput::Peer(_));
        let now = self.read_monotonic_time(host);
        let chain = &mut self.get_process(host).chain;
        let Ok(()) = chain.machine.handle_input(now, input, &mut chain.blocks);
        for block in std::mem::take(&mut chain.blocks.unwritten) {
            if is_from_peer {
                self.coverage.add_mark(Mark::HeaderFetched);
            }
            self.check_finalized_block(host, &block);
            self.hosts[host].disk.blocks.append_entry(self.now, block);
        }
        self.run_header_sync(host);
    }

    pub fn run_header_sync(&mut self, host: HostIndex) {
        let now = self.read_monotonic_time(host);
        let chain = &mut self.get_process(host).chain;
        chain.machine.handle_timers(now, &chain.blocks);
        while let Some(action) = self.get_process(host).chain.machine.poll_action() {
            self.perform_chain_action(host, now, action);
        }
        let assembled_height = self.hosts[host].disk.assembled.get_length() as u64;
        let chain = &mut self.get_process(host).chain;
        let responses = (chain.server).poll_responses(now, Height(assembled_height), |height| {
            chain.blocks.get_block(height)
        });
        let server_deadline = chain.server.get_next_deadline(now).unwrap_or(Duration::MAX);
        let deadline = chain.machine.get_next_deadline(now).min(server_deadline);
        for (peer, response) in responses {
            self.post_bulk_input(host, response.address_to(peer));
        }
        self.schedule_timer(host, Machine::Chain, deadline);
    }

    fn perform_chain_action(&mut self, host: HostIndex, now: Duration, action: Action) {
        self.trace_item(host, &action);
        match action {
            Action::Bulk(input) => self.post_bulk_input(host, input),
            Action::Control(input) => self.post_control_input(host, input),
            Action::Serve(peer, request) => {
                (self.get_process(host).chain.server).handle_request(now, peer, request);
            }
            Action::Finalized(_) => unreachable!("only a follower's machine emits finality"),
            Action::SyncStore(report) => {
                let length = self.hosts[host].disk.blocks.get_length();
                let time = self.now + self.draw_sync_latency(host);
                self.schedule_process_event(
                    host,
                    time,
                    ProcessEvent::BlocksSynced { length, report },
                );
            }
            Action::Halt(_) if self.hosts[host].is_byzantine => {}
            Action::Halt(evidence) => {
                let validator = self.hosts[host].get_validator();
                self.report_failure(Failure::Halted(validator, evidence.height));
            }
        }
    }

    /// The index of assembled blocks is synced about as often as the block store.
    pub fn finish_block_sync(
        &mut self,
        host: HostIndex,
        length: usize,
        report: Option<ControlInput>,
    ) {
        let disk = &mut self.hosts[host].disk;
        disk.blocks.sync_prefix(length);
        disk.assembled.sync_all();
        if let Some(report) = report {
            self.post_control_input(host, report);
        }
    }
}
