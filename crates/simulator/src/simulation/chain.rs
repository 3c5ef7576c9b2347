//! The block store, and a stand-in for the node's header catch-up, which has its own tests: a
//! missing header is copied from any connected honest peer, or else sought in write-ahead logs.

use std::time::Duration;

use vatrena_consensus::Input;
use vatrena_types::BlockHeader;

use super::{Mark, World, event::ProcessEvent, host::HostIndex, network::Plane};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
/// The block store is synced, and write-ahead logs are asked, on one maintenance run in this many.
const SLOW_MAINTENANCE_PERIOD: u64 = 5;

impl World {
    pub fn run_maintenance(&mut self, host: HostIndex) {
        let time = self.now + MAINTENANCE_INTERVAL;
        self.schedule_process_event(host, time, ProcessEvent::Maintenance);
        for peer in self.committee.iter_validators() {
            self.measure_link(host, peer);
        }
        self.copy_missing_headers(host);
        let process = self.get_process(host);
        process.maintenance_count += 1;
        if process
            .maintenance_count
            .is_multiple_of(SLOW_MAINTENANCE_PERIOD)
        {
            self.request_missing_header(host);
            self.sync_block_store(host);
        }
    }

    pub fn sync_block_store(&mut self, host: HostIndex) {
        let disk = &mut self.hosts[host].disk;
        disk.blocks.sync_all();
        disk.assembled.sync_all();
        let process = self.get_process(host);
        let input = Input::LogStored {
            contiguous_height: process.contiguous_height,
            emitted_height: process.emitted_height,
        };
        self.apply_consensus_input(host, input);
    }

    pub fn store_finalized_header(&mut self, host: HostIndex, header: BlockHeader) {
        self.get_process(host).emitted_height = header.height;
        self.store_header(host, &header);
        let input = vatrena_lanes::Input::Finalized(header);
        self.post_process_event(host, ProcessEvent::LanesInput(input));
    }

    pub fn store_recovered_header(&mut self, host: HostIndex, header: BlockHeader) {
        if (self.find_header_above_gap(host)).is_some_and(|child| child.parent == header.get_hash())
        {
            self.coverage.add_mark(Mark::HeaderRecoveredFromWal);
            self.store_header(host, &header);
            self.request_missing_header(host);
        }
    }

    fn store_header(&mut self, host: HostIndex, header: &BlockHeader) {
        let now = self.now;
        let process = self.get_process(host);
        if process
            .blocks
            .insert(header.height, header.clone())
            .is_none()
        {
            while process
                .blocks
                .contains_key(&(process.contiguous_height + 1))
            {
                process.contiguous_height += 1;
            }
            let blocks = &mut self.hosts[host].disk.blocks;
            blocks.append_entry(now, header.clone());
        }
    }

    fn find_header_above_gap(&mut self, host: HostIndex) -> Option<BlockHeader> {
        let process = self.get_process(host);
        let (_, header) = process
            .blocks
            .range(process.contiguous_height + 1..)
            .next()?;
        Some(header.clone())
    }

    fn copy_missing_headers(&mut self, host: HostIndex) {
        while let Some(child) = self.find_header_above_gap(host) {
            let parent = self.honest.iter().find_map(|peer| {
                let peer_host = self.get_connection(host, Plane::Bulk, peer)?.peer_host;
                let blocks = &self.hosts[peer_host].process.as_ref()?.blocks;
                blocks.get(&(child.height - 1)).cloned()
            });
            let Some(parent) = parent else { return };
            self.store_header(host, &parent);
        }
    }

    fn request_missing_header(&mut self, host: HostIndex) {
        if let Some(child) = self.find_header_above_gap(host) {
            let input = Input::RequestHeader(child.parent);
            self.post_process_event(host, ProcessEvent::ConsensusInput(input));
        }
    }
}
