//! Creates the queues and watches between the subsystems, and gives each subsystem its own ends.

use std::{
    sync::{Arc, OnceLock},
    time::Instant,
};

use anyhow::Result;
use vatrena_api::{
    ApiConfig, ApiContext, Freshness, FreshnessQueues, OfferListener, OwnLane, SocketBudget,
};
use vatrena_execution::{
    AssertionQueue, ExecutionContext, ExecutionMetrics, ExecutionQueues, Settlements,
};
use vatrena_network::{FlowRelay, LinkBudget, UsageMeter};
use vatrena_replica::Membership;
use vatrena_runtime::{STOP_CHECK_INTERVAL, SharedWatch, Supervisor, watch::create_watch};
use vatrena_storage::{BatchWriter, DiskBudget, FinalizedLog, LogGap, Recovered};
use vatrena_types::Genesis;

use crate::{
    Hooks,
    bulk::{self, BulkContext, BulkQueues, BulkWatches},
    chain::{self, ChainContext, ChainQueues},
    change_poller,
    config::{NodeConfig, NodeDirectory},
    control::{self, ControlContext, ControlQueues},
    epoch_switch::EpochSwitch,
    finality::FinalityPublisher,
    operator::{self, OperatorContext},
    planned_stop::PlannedStop,
    protocol::ReadinessDeclarer,
    readiness::ReadinessReader,
    scan::{self, ScanContext},
    status::Status,
    transfer::{self, TransferContext},
};

const MIB: usize = 1 << 20;

pub(crate) struct Stores {
    pub log: Arc<FinalizedLog>,
    pub batch_writer: BatchWriter,
    pub recovered: Recovered,
}

/// The handles of a node whose threads run.
pub(crate) struct Subsystems {
    pub planned_stop: PlannedStop,
    pub own_lane: Arc<OwnLane>,
    /// Empty until execution has started.
    pub settlements: Arc<OnceLock<Settlements>>,
}

fn start_link_budget(
    supervisor: &Supervisor,
    config: &NodeConfig,
    hooks: &Hooks,
) -> Result<LinkBudget> {
    let link_budget = LinkBudget::new(config.has_remote_peers() || hooks.paces_loopback_clients);
    let dispatcher = link_budget.clone();
    supervisor.spawn_responsive_thread("link-budget", move |supervisor| {
        dispatcher.run_dispatcher(|| supervisor.is_stopping());
        Ok(())
    })?;
    Ok(link_budget)
}

/// Measures the data directory continually, for at most a tenth of the time.
fn start_disk_budget(supervisor: &Supervisor, budget: DiskBudget) -> Result<()> {
    supervisor.spawn_thread("disk-budget", move |supervisor| {
        let mut due_at = Instant::now();
        while !supervisor.is_stopping() {
            let started_at = Instant::now();
            if started_at >= due_at {
                budget.refresh_usage();
                due_at = started_at + 10 * started_at.elapsed();
            }
            std::thread::sleep(STOP_CHECK_INTERVAL);
        }
        Ok(())
    })
}

pub(crate) fn start_subsystems(
    supervisor: &Supervisor,
    status: &Arc<Status>,
    (directory, config): (&NodeDirectory, &NodeConfig),
    membership: &SharedWatch<Membership>,
    stores: Stores,
    socket_budget: SocketBudget,
    hooks: Hooks,
) -> Result<Subsystems> {
    let first_membership = membership.get_value();
    let Membership {
        genesis, member, ..
    } = &*first_membership;
    let log = &stores.log;

    let (to_control, control_inputs) = supervisor.create_queue("control", 64 * MIB);
    let (to_bulk, bulk_inputs) = supervisor.create_queue("bulk", 256 * MIB);
    let (to_chain, chain_inputs) = supervisor.create_queue("chain", 64 * MIB);
    let (to_execution, execution_inputs) = supervisor.create_queue("execution", 64 * MIB);
    let (to_transfer, transfer_inputs) = supervisor.create_queue("transfer", 512 * MIB);
    let (to_assertions, assertion_inputs) = supervisor.create_queue("assertions", 32 * MIB);
    let (to_freshness, freshness_inputs) = supervisor.create_queue("freshness", 32 * MIB);
    let (to_receipts, finalized_blocks) = supervisor.create_queue("receipts", 16 * MIB);
    let (own_batch_sender, own_batches) = supervisor.create_queue("own_batches", 256 * MIB);
    let (change_sender, peer_changes) = supervisor.create_queue("changes", 16 * MIB);
    let (share_sender, bulk_shares) = supervisor.create_queue("bulk_shares", MIB);

    let (finalized_height_writer, finalized_height) = create_watch();
    let (restoration_writer, is_finality_restored) = create_watch();
    let (executed_height_writer, executed_height) = create_watch();
    let (connected_count_writer, connected_count) = create_watch();
    let (own_window_writer, own_window) = create_watch();
    let (own_uncertified_writer, own_uncertified) = create_watch();
    let (round_trip_writer, bulk_round_trip) = create_watch();
    let link_budget = start_link_budget(supervisor, config, &hooks)?;
    if config.disk_budget_mib.is_some() {
        start_disk_budget(supervisor, log.get_disk_budget().clone())?;
    }
    let tiered_settlements = crate::store::start_thread(
        supervisor,
        (directory, config),
        membership,
        &link_budget,
        log.clone(),
        status.clone(),
    )?;
    let bulk_usage = UsageMeter::with_link_budget(link_budget.clone());
    let flow_relay = FlowRelay::default();

    let planned_stop = PlannedStop {
        drain: Arc::default(),
        control: to_control.clone(),
    };
    let epochs = Arc::new(EpochSwitch {
        supervisor: supervisor.clone(),
        directory: directory.clone(),
        config: config.clone(),
        membership: membership.clone(),
        log: log.clone(),
        executed_height: executed_height.clone(),
        control: to_control.clone(),
        bulk: to_bulk.clone(),
        settlements: Default::default(),
        stored_genesis: Genesis::clone(genesis).into(),
    });
    let freshness = Freshness::new(&genesis.parameters, to_freshness.clone());
    let freshness_queues = FreshnessQueues {
        input: freshness_inputs,
        control: to_control.clone(),
        bulk: to_bulk.clone(),
    };
    freshness.start_thread(supervisor, membership.clone(), freshness_queues)?;
    let own_lane = Arc::new(OwnLane::new(
        first_membership.clone(),
        own_batch_sender,
        status.stages.clone(),
    ));
    let finality = Arc::new(FinalityPublisher {
        receipts: to_receipts,
        freshness: to_freshness.clone(),
        bulk: to_bulk.clone(),
        chain: to_chain.clone(),
        finalized_height: finalized_height_writer,
        is_finality_restored: restoration_writer,
        status: status.clone(),
    });
    let control = ControlContext {
        supervisor: supervisor.clone(),
        directory: directory.clone(),
        config: config.clone(),
        membership: membership.clone(),
        finalized_height: finalized_height.clone(),
        log: log.clone(),
        queues: ControlQueues {
            control: control_inputs,
            bulk: to_bulk.clone(),
            bulk_shares: share_sender,
            changes: change_sender,
            chain: to_chain.clone(),
            execution: to_execution.clone(),
            freshness: to_freshness.clone(),
        },
        finality: finality.clone(),
        bulk_usage: bulk_usage.clone(),
        flow_relay: flow_relay.clone(),
        waker: Arc::default(),
        status: status.clone(),
    };

    chain::start_threads(
        ChainContext {
            supervisor: supervisor.clone(),
            directory: directory.clone(),
            membership: membership.clone(),
            log: log.clone(),
        },
        ChainQueues {
            input: chain_inputs,
            control: to_control.clone(),
            bulk: to_bulk.clone(),
        },
        finality,
    )?;
    let verification_queue = Arc::new(vatrena_execution::VerificationQueue::new(
        config.spare_starved_host,
    ));
    bulk::start_threads(
        BulkContext {
            supervisor: supervisor.clone(),
            directory: directory.clone(),
            config: config.clone(),
            membership: membership.clone(),
            epochs: epochs.clone(),
            log: log.clone(),
            own_lane: own_lane.clone(),
            status: status.clone(),
            verification_queue: verification_queue.clone(),
        },
        BulkQueues {
            input: bulk_inputs,
            own_batches,
            shares: bulk_shares,
            repairs: to_bulk.clone(),
            control: to_control.clone(),
            chain: to_chain.clone(),
            execution: to_execution,
            transfer: to_transfer,
            assertions: to_assertions.clone(),
            freshness: to_freshness.clone(),
        },
        BulkWatches {
            own_window: own_window_writer,
            own_uncertified: own_uncertified_writer,
            connected_count: connected_count_writer,
            round_trip: round_trip_writer,
            usage: bulk_usage,
            flow_relay,
        },
        (stores.batch_writer, stores.recovered),
        hooks.bulk,
    )?;
    if member.is_some() {
        control::start_thread(Arc::new(control), hooks.control)?;
        epochs.clone().start_handover_thread()?;
        epochs.clone().start_entry_thread(peer_changes)?;
    }
    let execution_context = ExecutionContext {
        supervisor: supervisor.clone(),
        directory: directory.clone(),
        membership: membership.clone(),
        id_filter_bytes: config.id_filter_mib << 20,
        verification_queue,
        signature_verifier: vatrena_execution::SignatureVerifier::new(config.signature_verifier)?,
        snapshot_interval_blocks: config.snapshot_interval_blocks,
        log: log.clone(),
        finalized_height: finalized_height.clone(),
        is_finality_restored,
        executed_height: executed_height_writer,
        enter_epoch: Arc::new({
            let epochs = epochs.clone();
            move |genesis| epochs.enter_epoch(genesis)
        }),
        metrics: ExecutionMetrics {
            executed_height: status.executed_height.create_writer(),
            executed_timestamp_ms: status.executed_timestamp_ms.create_writer(),
            executed_transaction_count: status.executed_transaction_count.create_writer(),
            skipped_signature_count: status.skipped_signature_count.create_writer(),
            certified_height: status.certified_height.create_writer(),
            snapshot_height: status.snapshot_height.create_writer(),
            index: status.index.clone(),
            stages: status.stages.clone(),
        },
    };
    let execution_queues = ExecutionQueues {
        input: execution_inputs,
        control: to_control,
        bulk: to_bulk.clone(),
        chain: to_chain,
    };
    let assertion_queue = AssertionQueue {
        sender: to_assertions,
        receiver: assertion_inputs,
    };
    let (scan_config, scan_status) = (config.clone(), status.clone());
    change_poller::start_thread(
        epochs.clone(),
        connected_count.clone(),
        finalized_height.clone(),
    )?;
    let readiness_reader = Arc::new(ReadinessReader::new(
        config.clone(),
        membership.clone(),
        status.clone(),
    ));
    let api_context = Arc::new(ApiContext {
        drain: planned_stop.drain.clone(),
        enter_epoch: execution_context.enter_epoch.clone(),
        supervisor: supervisor.clone(),
        config: ApiConfig {
            api_listen: config.api_listen,
            api_threads: config.api_threads,
            anonymous_access: config.anonymous_access,
            followers: config.followers.clone(),
            socket_budget,
            member_quota_mib_s: config.member_quota_mib_s,
            batches_directory: directory.get_batches_directory(),
            admin_keys_path: directory.get_admin_keys_path(),
            batch_total_wait: std::time::Duration::from_millis(config.batch_total_wait_ms),
            submission_pool_time: std::time::Duration::from_micros(config.submission_pool_us),
            api_buffer_mib: config.api_buffer_mib,
            get_batch_interval: Box::new({
                let config = config.clone();
                move |genesis| config.get_batch_interval(genesis)
            }),
        },
        membership: membership.clone(),
        log: log.clone(),
        own_lane: own_lane.clone(),
        link_budget: link_budget.clone(),
        finalized_blocks,
        freshness,
        finalized_height,
        executed_height,
        connected_count,
        bulk_round_trip,
        own_window,
        own_uncertified,
        stages: status.stages.clone(),
        metrics: status.api.clone(),
        read_readiness: Box::new({
            let reader = readiness_reader.clone();
            move || reader.read_readiness()
        }),
    });
    let offer_listener = (member.is_some() && log.get_gap() == LogGap::Undecided)
        .then(|| OfferListener::start_thread(&api_context))
        .transpose()?;
    let scan_directory = directory.clone();
    let chain_id = first_membership.committee.get_chain_id();
    let declarer = ReadinessDeclarer::new(
        config.clone(),
        membership.clone(),
        own_lane.clone(),
        status.clone(),
    );
    let settlements = tiered_settlements.clone();
    let start_execution = move |results| {
        let settlements = vatrena_execution::start_threads(
            execution_context,
            results,
            execution_queues,
            assertion_queue,
        )?;
        epochs.settlements.get_or_init(|| settlements.clone());
        tiered_settlements.get_or_init(|| settlements.clone());
        scan::start_threads(ScanContext {
            supervisor: api_context.supervisor.clone(),
            directory: scan_directory,
            config: scan_config,
            chain_id,
            epochs,
            log: api_context.log.clone(),
            settlements: settlements.clone(),
            status: scan_status,
            is_pass_requested: false.into(),
        })?;
        declarer.start_thread(&api_context.supervisor, settlements.clone())?;
        drop(offer_listener);
        vatrena_api::start_threads(&api_context, settlements.clone(), hooks.api_filter)?;
        Ok(settlements)
    };
    transfer::start_threads(
        TransferContext {
            supervisor: supervisor.clone(),
            directory: directory.clone(),
            membership: membership.clone(),
            log: log.clone(),
            segment_bytes: config.segment_mib << 20,
            link_bytes_per_s: config.get_link_bytes_per_second(),
            bulk: to_bulk,
            status: status.clone(),
        },
        transfer_inputs,
        start_execution,
    )?;
    let collector = operator::start_thread(
        &Arc::new(OperatorContext {
            supervisor: supervisor.clone(),
            directory: directory.clone(),
            config: config.clone(),
            membership: membership.clone(),
            log: log.clone(),
            own_lane: own_lane.clone(),
            link_budget,
            status: status.clone(),
        }),
        hooks.operator_listener,
    )?;
    readiness_reader.set_collector(collector);
    Ok(Subsystems {
        planned_stop,
        own_lane,
        settlements,
    })
}
