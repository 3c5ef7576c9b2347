//! The seeded stream of payments of one load process: when, who, how much and how large.

use rand::RngExt;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, Zipf};
use std::time::Duration;

use crate::history::{INITIAL_BALANCE, PaymentClass, PaymentTag};
use crate::random::{Stream, create_generator};
use crate::workload::{Phase, Workload};

const MAX_AMOUNT: u64 = 100;

/// Exceeds every balance that an account reaches in a run.
const OVERDRAFT_AMOUNT: u64 = 1000 * INITIAL_BALANCE;

/// Each load process owns the sequences with its index in the bits from here upward.
const PROCESS_SEQUENCE_SHIFT: u32 = 40;

/// Payments with an invalid signature consume no sequence, so they use a range of their own.
const INVALID_SEQUENCE_OFFSET: u64 = 1 << 39;

/// Draws indexes from `0..count`; index 0 is the most frequent.
pub struct ZipfIndex(Zipf<f64>);

impl ZipfIndex {
    pub fn new(count: u32, exponent: f64) -> Self {
        Self(Zipf::new(count.into(), exponent).expect("the workload was validated"))
    }

    pub fn draw_index(&self, generator: &mut ChaCha8Rng) -> u32 {
        self.0.sample(generator) as u32 - 1
    }
}

/// Poisson arrival times. A ramp is produced by thinning arrivals at the phase's peak rate.
pub struct Arrivals {
    phases: std::collections::VecDeque<Phase>,
    /// The fraction of the phases' rates to produce.
    share: f64,
    phase_start_s: f64,
    phase_time_s: f64,
    generator: ChaCha8Rng,
}

impl Arrivals {
    pub fn new(phases: &[Phase], share: f64, generator: ChaCha8Rng) -> Self {
        Self {
            phases: phases.iter().copied().collect(),
            share,
            phase_start_s: 0.0,
            phase_time_s: 0.0,
            generator,
        }
    }
}

impl Iterator for Arrivals {
    type Item = Duration;

    fn next(&mut self) -> Option<Duration> {
        loop {
            let phase = *self.phases.front()?;
            let end_rate = phase.end_rate.unwrap_or(phase.rate);
            let peak_rate = phase.rate.max(end_rate);
            let gap: f64 = self.generator.sample(Exp1);
            self.phase_time_s += gap / (peak_rate * self.share);
            if self.phase_time_s < phase.duration_s {
                let progress = self.phase_time_s / phase.duration_s;
                let rate = phase.rate + (end_rate - phase.rate) * progress;
                if self.generator.random::<f64>() * peak_rate < rate {
                    let time_s = self.phase_start_s + self.phase_time_s;
                    return Some(Duration::from_secs_f64(time_s));
                }
            } else {
                self.phases.pop_front();
                self.phase_start_s += phase.duration_s;
                self.phase_time_s = 0.0;
            }
        }
    }
}

/// A payment before it is signed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlannedPayment {
    /// The scheduled submit time, from the start of the first phase.
    pub submit_time: Duration,
    pub tag: PaymentTag,
    /// An index into the clients of this load process.
    pub client_index: usize,
    pub payer: u32,
    pub payee: u32,
    pub amount: u64,
    pub sequence: u64,
    pub size_bytes: usize,
    /// Selects the second validator of a duplicate, among all but the client's first choice.
    pub duplicate_offset: Option<usize>,
}

pub struct PaymentPlanner<'a> {
    workload: &'a Workload,
    process: u16,
    client_count: usize,
    arrivals: Arrivals,
    generator: ChaCha8Rng,
    payers: ZipfIndex,
    payees: ZipfIndex,
    sizes: WeightedIndex<f64>,
    next_serials: [u32; 3],
    next_sequences: Vec<u32>,
}

impl<'a> PaymentPlanner<'a> {
    /// Plans the payments of load process `process`, which has `client_count` of the clients.
    pub fn new(workload: &'a Workload, process: u16, client_count: usize) -> Self {
        let traffic = &workload.traffic;
        let share = client_count as f64 / workload.clients as f64;
        let arrival_generator = create_generator(workload.seed, Stream::Arrivals, process.into());
        let weights = traffic.payment_bytes.iter().map(|entry| entry.weight);
        Self {
            workload,
            process,
            client_count,
            arrivals: Arrivals::new(&workload.phases, share, arrival_generator),
            generator: create_generator(workload.seed, Stream::Payments, process.into()),
            payers: ZipfIndex::new(workload.accounts, traffic.payer_zipf),
            payees: ZipfIndex::new(workload.accounts, traffic.payee_zipf),
            sizes: WeightedIndex::new(weights).expect("the workload was validated"),
            next_serials: [0; 3],
            next_sequences: vec![0; workload.accounts as usize],
        }
    }

    fn draw_tag(&mut self) -> PaymentTag {
        let traffic = &self.workload.traffic;
        let percent = self.generator.random_range(0.0..100.0);
        let class = if percent < traffic.invalid_percent {
            PaymentClass::InvalidSignature
        } else if percent < traffic.invalid_percent + traffic.overdraft_percent {
            PaymentClass::Overdraft
        } else {
            PaymentClass::Funded
        };
        PaymentTag {
            process: self.process,
            class,
            serial: take_counter(&mut self.next_serials[class as usize]),
        }
    }
}

fn take_counter(counter: &mut u32) -> u32 {
    std::mem::replace(counter, *counter + 1)
}

impl Iterator for PaymentPlanner<'_> {
    type Item = PlannedPayment;

    fn next(&mut self) -> Option<PlannedPayment> {
        let submit_time = self.arrivals.next()?;
        let tag = self.draw_tag();
        let (workload, generator) = (self.workload, &mut self.generator);
        let payer = self.payers.draw_index(generator);
        let mut payee = self.payees.draw_index(generator);
        if payee == payer {
            payee = (payer + 1) % workload.accounts;
        }
        let counter = match tag.class {
            PaymentClass::InvalidSignature => INVALID_SEQUENCE_OFFSET + u64::from(tag.serial),
            _ => take_counter(&mut self.next_sequences[payer as usize]).into(),
        };
        let is_duplicate = workload.validators > 1
            && generator.random_range(0.0..100.0) < workload.traffic.duplicate_percent;
        Some(PlannedPayment {
            submit_time,
            tag,
            client_index: generator.random_range(0..self.client_count),
            payer,
            payee,
            amount: match tag.class {
                PaymentClass::Overdraft => OVERDRAFT_AMOUNT,
                _ => generator.random_range(1..=MAX_AMOUNT),
            },
            sequence: (u64::from(self.process) << PROCESS_SEQUENCE_SHIFT) + counter,
            size_bytes: workload.traffic.payment_bytes[self.sizes.sample(generator)].size,
            duplicate_offset: is_duplicate.then(|| generator.random_range(1..workload.validators)),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;
    use crate::workload::tests::build_workload;

    #[test]
    fn arrivals_follow_idle_phases_and_ramps() {
        let phases = [(0.0, None), (0.0, Some(40_000.0))].map(|(rate, end_rate)| Phase {
            duration_s: 2.0,
            rate,
            end_rate,
        });
        let mut counts = [0.0_f64; 4];
        for time in Arrivals::new(&phases, 0.5, create_generator(1, Stream::Arrivals, 0)) {
            counts[time.as_secs() as usize] += 1.0;
        }
        for (count, expected) in counts.into_iter().zip([0.0, 0.0, 5_000.0, 15_000.0]) {
            assert!((count - expected).abs() <= 0.05 * expected, "{counts:?}");
        }
    }

    #[test]
    fn zipf_exponent_zero_is_uniform_and_one_is_harmonic() {
        for (exponent, expected) in [(0.0, [1.0, 1.0, 1.0]), (1.0, [6.0, 3.0, 2.0])] {
            let distribution = ZipfIndex::new(3, exponent);
            let mut generator = create_generator(1, Stream::Ingress, 0);
            let mut counts = [0.0; 3];
            (0..100_000)
                .for_each(|_| counts[distribution.draw_index(&mut generator) as usize] += 1.0);
            for (count, weight) in counts.into_iter().zip(expected) {
                let error: f64 = count / 1e5 - weight / expected.iter().sum::<f64>();
                assert!(error.abs() < 0.01, "{counts:?}");
            }
        }
    }

    #[test]
    fn valid_payments_use_contiguous_sequences_and_are_deterministic() {
        let mut workload = build_workload("");
        workload.traffic.invalid_percent = 10.0;
        workload.traffic.overdraft_percent = 10.0;
        let payments: Vec<_> = PaymentPlanner::new(&workload, 3, 10).collect();
        assert!(PaymentPlanner::new(&workload, 3, 10).eq(payments.iter().copied()));
        let mut next_sequences = HashMap::new();
        for payment in payments {
            assert_ne!(payment.payer, payment.payee);
            if payment.tag.class != PaymentClass::InvalidSignature {
                let expected = next_sequences.entry(payment.payer).or_insert(3 << 40);
                assert_eq!(payment.sequence, *expected);
                *expected += 1;
            }
        }
    }
}
