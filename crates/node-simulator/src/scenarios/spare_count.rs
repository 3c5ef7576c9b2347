//! The status reports of all validators, compared with the faults that were injected.

use std::{ops::RangeInclusive, time::Duration};

use anyhow::{Result, ensure};
use rand::{random_bool, random_range};
use tracing::info;
use vatrena_node::planned_stop::check_planned_stop;
use vatrena_simulated_kernel::{access_kernel, get_elapsed_time};

use crate::{
    cluster::Cluster,
    inspection::{POLL_INTERVAL, read_status, wait_for_recovery, wait_until},
    network::{choose_value, get_node_host},
};

const ROUND_COUNT: usize = 2;
/// Each fault recurs in every period, and so at least once in any window of 10 s.
const PERIOD: Duration = Duration::from_secs(5);
const PERIOD_COUNT: u32 = 4;

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// One direction of a link has `delay` for `duration`, which may be the whole period.
    Delay {
        link: [usize; 2],
        delay: Duration,
        duration: Duration,
    },
    /// One direction of a link delivers nothing. From 20Δ on, its connections are closed.
    Outage {
        link: [usize; 2],
        duration: Duration,
    },
    Pause {
        member: usize,
        duration: Duration,
    },
    Crash {
        member: usize,
    },
}

impl Fault {
    /// Returns a crash or a pause of one validator, or one kind of fault on some of its links in one direction.
    fn generate_faults(validator_count: usize) -> Vec<Self> {
        let member = random_range(0..validator_count);
        let duration = Duration::from_millis(choose_value(&[400, 2_000, 3_000]));
        let delay = Duration::from_millis(random_range(150..=400));
        let (kind, is_outbound) = (random_range(0..8), random_bool(0.5));
        let link_probability = choose_value(&[0.3, 1.0]);
        let links = (0..validator_count)
            .filter(|&peer| peer != member && random_bool(link_probability))
            .map(|peer| match is_outbound {
                true => [member, peer],
                false => [peer, member],
            });
        let create_delay = |link, duration| Self::Delay {
            link,
            delay,
            duration,
        };
        match kind {
            0 => vec![Self::Crash { member }],
            1 => vec![Self::Pause {
                member,
                duration: Duration::from_millis(400),
            }],
            2 | 3 => links.map(|link| Self::Outage { link, duration }).collect(),
            4 => links.map(|link| create_delay(link, PERIOD)).collect(),
            _ => links.map(|link| create_delay(link, duration)).collect(),
        }
    }

    /// Injects the fault for one period. A link without a fault has `normal_delays`.
    fn inject_once(self, cluster: &mut Cluster, normal_delays: RangeInclusive<Duration>) {
        match self {
            Self::Delay {
                link,
                delay,
                duration,
            } => {
                set_delay(link, delay..=delay);
                if duration < PERIOD {
                    cluster.schedule_action(duration, move |_| set_delay(link, normal_delays));
                }
            }
            Self::Outage { link, duration } => {
                let ([source, destination], now) = (link.map(get_node_host), get_elapsed_time());
                access_kernel(|kernel| {
                    kernel.get_link(source, destination).blocked_until = now + duration
                });
            }
            Self::Pause { member, duration } => {
                let process = cluster.nodes[member].process.expect("it has started");
                access_kernel(|kernel| kernel.stall_threads(process, "", duration));
            }
            Self::Crash { member } => cluster.stop_node(member),
        }
    }

    /// Returns whether the validators outside the bit set `faulty_bits` are correct despite this fault.
    fn is_explained_by(self, faulty_bits: u32) -> bool {
        let is_faulty = |member: usize| faulty_bits >> member & 1 == 1;
        match self {
            Self::Delay { link, .. } | Self::Outage { link, .. } => link.into_iter().any(is_faulty),
            Self::Pause { member, .. } | Self::Crash { member } => is_faulty(member),
        }
    }
}

fn set_delay(link: [usize; 2], delays: RangeInclusive<Duration>) {
    let [source, destination] = link.map(get_node_host);
    access_kernel(|kernel| kernel.get_link(source, destination).delays = delays);
}

/// Applies the fault model of `docs/protocol.md` by trying every set of validators.
fn count_faulty(faults: &[Fault], validator_count: usize) -> usize {
    (0..1u32 << validator_count)
        .filter(|&bits| faults.iter().all(|fault| fault.is_explained_by(bits)))
        .map(|bits| bits.count_ones() as usize)
        .min()
        .expect("the set of all validators explains every fault")
}

fn check_reports(faults: &[Fault], validator_count: usize) -> Result<()> {
    let tolerated_count = (validator_count - 1) / 2;
    let true_count = tolerated_count.saturating_sub(count_faulty(faults, validator_count));
    for member in 0..validator_count {
        let Ok(report) = read_status(member) else {
            continue;
        };
        let tolerance = report.tolerance.as_ref().expect("it is a validator");
        ensure!(
            tolerance.spare_count <= true_count,
            "node {member} reports {:?}, but {true_count} more may fail with {faults:?}",
            tolerance.summary
        );
        let faults_after_stop = [faults, &[Fault::Crash { member }]].concat();
        ensure!(
            check_planned_stop(&report).is_err()
                || count_faulty(&faults_after_stop, validator_count) <= tolerated_count,
            "node {member} may stop with {faults:?}"
        );
        match (true_count, tolerance.spare_count == true_count) {
            (0, _) => info!("the spare count is 0, as it must be"),
            (_, true) => info!("the spare count is positive and exact"),
            (_, false) => info!(member, tolerance.summary, "the spare count is too low"),
        }
    }
    Ok(())
}

fn wait_for_full_tolerance(cluster: &mut Cluster) -> Result<()> {
    wait_for_recovery(cluster)?;
    wait_until(cluster, "f more may fail in every report", |cluster| {
        (0..cluster.nodes.len()).try_for_each(|member| {
            let tolerance = read_status(member)?.tolerance.unwrap_or_default();
            ensure!(
                tolerance.spare_count == (cluster.nodes.len() - 1) / 2,
                "node {member} reports {:?}",
                tolerance.summary
            );
            Ok(())
        })
    })
}

pub fn compare_spare_counts(cluster: &mut Cluster) -> Result<()> {
    let validator_count = cluster.nodes.len();
    let [source, destination] = [0, 1].map(get_node_host);
    let normal_delays = access_kernel(|kernel| kernel.get_link(source, destination).delays.clone());
    for _ in 0..ROUND_COUNT {
        wait_for_full_tolerance(cluster)?;
        let faults = Vec::from_iter(
            (0..choose_value(&[1, 1, 2, 3])).flat_map(|_| Fault::generate_faults(validator_count)),
        );
        info!(?faults, "fault: RecurringFaults");
        for period_index in 0..PERIOD_COUNT {
            let end = get_elapsed_time() + PERIOD;
            for fault in &faults {
                fault.inject_once(cluster, normal_delays.clone());
            }
            while get_elapsed_time() < end {
                cluster.run_for(POLL_INTERVAL);
                // The first second is the time to measure and report a fault.
                if period_index > 0 || get_elapsed_time() + PERIOD > end + 4 * POLL_INTERVAL {
                    check_reports(&faults, validator_count)?;
                }
            }
        }
        for fault in faults {
            match fault {
                Fault::Delay { link, .. } => set_delay(link, normal_delays.clone()),
                Fault::Crash { member } => cluster.start_node(member),
                Fault::Outage { .. } | Fault::Pause { .. } => {}
            }
        }
    }
    wait_for_full_tolerance(cluster)
}
