//! Seeded histories of the real ledger and the real index, compared with [`ReferenceLedger`].

use std::{collections::HashSet, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use vatrena_ledger::{Ledger, UsedIds};
use vatrena_storage::sequence_index::SequenceIndex;
use vatrena_types::{
    Day, Height, IdRetention, Operation, Outcome, PaymentDetails, ProtocolVersion, ReasonCode,
    Transaction, VersionedAction,
    testing::{TestNetwork, derive_key, sign_legacy_payment},
};

use super::{
    cluster::{OPENING_BALANCE, create_network},
    id_reference::{COMPACT_UUID, Order, ReferenceLedger, UUID},
};
use crate::claims::BlockClaims;

const BLOCK_COUNT: usize = 30;
const FIRST_DAY: u16 = 100;

struct History {
    generator: StdRng,
    network: TestNetwork,
    ledger: Ledger,
    /// Replays the outcomes without an index, as a node does after a state transfer.
    replica: Ledger,
    index: SequenceIndex,
    reference: ReferenceLedger,
    height: Height,
    timestamp_ms: u64,
    log: Vec<(Order, Outcome)>,
    _directory: tempfile::TempDir,
}

impl History {
    fn new(seed: u64, has_version_3: bool) -> Self {
        let (mut generator, mut reference) =
            (StdRng::seed_from_u64(seed), ReferenceLedger::default());
        reference.is_active = generator.random();
        reference.day_count = draw_day_count(&mut generator);
        reference.has_version_3 = has_version_3;
        let version = match reference.is_active {
            true => 5 + u32::from(has_version_3),
            false => 4,
        };
        let (network, accounts_file) = create_network(1, version, IdRetention(reference.day_count));
        let ledger = Ledger::create_genesis(&network.genesis, Some(&accounts_file)).unwrap();
        let directory = tempfile::tempdir().unwrap();
        Self {
            generator,
            network,
            replica: ledger.clone(),
            ledger,
            index: SequenceIndex::open(directory.path(), (Height(1), Day::MIN), u64::MAX).unwrap(),
            reference,
            height: Height(0),
            timestamp_ms: Day(FIRST_DAY).get_start_ms(),
            log: Vec::new(),
            _directory: directory,
        }
    }

    /// Moves to the next millisecond, or to the last or the first one of a day.
    fn start_block(&mut self) {
        let day = Day::from_timestamp_ms(self.timestamp_ms)
            .add_days(*[0, 0, 1, 1, 2, 5].choose(&mut self.generator).unwrap());
        self.timestamp_ms =
            (self.timestamp_ms + 1).max(day.get_start_ms() - self.generator.random_range(0..2));
        self.height += 1;
        self.reference
            .start_block(Day::from_timestamp_ms(self.timestamp_ms).0);
    }

    fn draw_order(&mut self) -> Order {
        use Outcome::{Expired, InsufficientFunds, Settled, Voided, WrongKey};
        let (generator, ReferenceLedger { today, horizon, .. }) =
            (&mut self.generator, &self.reference);
        let is_legacy = self.reference.is_active == generator.random_bool(0.05);
        let texts = ["", "", "", "X", "Y", "Z", UUID, COMPACT_UUID];
        let mut ids = [
            &["", "", UUID][..],
            &texts,
            &texts[..if is_legacy { 1 } else { texts.len() }],
        ]
        .map(|choices| *choices.choose(generator).unwrap());
        if ids == [""; 3] {
            ids[1] = "X";
        }
        let earlier_date = self.log.choose(generator).and_then(|(order, _)| order.date);
        let edges = [
            horizon.max(&2) - 1,
            *horizon.max(&1),
            today - 2,
            today - 1,
            *today,
            *today,
            today + 1,
            today + 2,
        ];
        let outcomes = [
            Settled,
            Settled,
            Settled,
            Settled,
            InsufficientFunds,
            Expired,
            WrongKey,
            if is_legacy { Settled } else { Voided },
        ];
        Order {
            ids,
            date: match generator.random_range(0..20) {
                0 => None,
                1..5 => earlier_date.or(Some(*today)),
                _ => edges.choose(generator).copied(),
            },
            is_legacy,
            intended_outcome: *outcomes.choose(generator).unwrap(),
        }
    }

    fn sign_order(&self, order: &Order) -> Transaction {
        let amount = if order.intended_outcome == Outcome::InsufficientFunds {
            2 * OPENING_BALANCE
        } else {
            1
        };
        let mut body = *self
            .network
            .sign_payment("alice", 0, "bob", amount)
            .get_body();
        match order.intended_outcome {
            Outcome::Expired => body.expires_at_ms = self.timestamp_ms - 1,
            Outcome::WrongKey => body.key = derive_key("bob").get_public_key(),
            Outcome::Voided => {
                body.operation = Operation::Void {
                    reason: ReasonCode::CANCELLED,
                }
            }
            _ => {}
        }
        let details = PaymentDetails {
            uetr: order.ids[0].parse().ok(),
            reference: order.ids[1].parse().ok(),
            instruction_id: order.ids[2].parse().ok(),
            business_date: order.date.map(Day),
            ..PaymentDetails::default()
        };
        match order.is_legacy {
            true => sign_legacy_payment(body, &details, &[], &derive_key("alice")),
            false => {
                Transaction::sign_with_details(body, Some(&details), &[], &derive_key("alice"))
                    .unwrap()
            }
        }
    }

    fn execute_block(&mut self, transactions: &[Transaction]) -> Vec<Outcome> {
        let claims = BlockClaims::new(&self.network.genesis, self.height, self.timestamp_ms);
        let (mut search, mut used_ids) = (claims.create_search(transactions), UsedIds::default());
        self.index.start_search(&mut search).unwrap();
        claims.load_entries(
            &mut used_ids,
            self.index.finish_search(&mut search).unwrap().unwrap(),
        );
        let executions = self
            .ledger
            .execute_batch(transactions, self.timestamp_ms, &mut used_ids);
        let mut entries = Vec::new();
        for ((transaction, execution), ordinal) in transactions.iter().zip(&executions).zip(0..) {
            if let Some(payer) = execution.consumer {
                claims.append_entries(
                    transaction,
                    payer,
                    (execution.outcome, ordinal),
                    &mut entries,
                );
            }
        }
        if self.generator.random_bool(0.4) {
            self.index.request_run();
        }
        self.index.insert_block(self.height, &entries);
        self.index.flush_frozen_table(Duration::ZERO).unwrap();
        self.index.release_expired_entries(claims.get_horizon());
        while self.generator.random_bool(0.8) && self.index.perform_maintenance(|| false).unwrap() {
        }

        let outcomes = Vec::from_iter(executions.iter().map(|execution| execution.outcome));
        let replayed = self.replica.replay_batch(
            transactions,
            &outcomes,
            self.timestamp_ms,
            &mut UsedIds::default(),
        );
        assert_eq!(
            (replayed, self.replica.get_accounts()),
            (executions, self.ledger.get_accounts())
        );
        outcomes
    }

    /// Ends the epoch with the activation, or with another window.
    fn apply_change(&mut self) {
        let reference = &mut self.reference;
        let mut actions = Vec::new();
        if std::mem::replace(&mut reference.is_active, true) {
            if reference.day_count.is_none() {
                reference.renew_claims(reference.horizon);
            }
            reference.day_count = draw_day_count(&mut self.generator);
            actions.push(
                VersionedAction::SetIdWindow {
                    days: reference.day_count,
                }
                .into(),
            );
        } else {
            reference.day_count = reference.day_count.map(|days| 2 * days + 2);
            reference.horizon = reference.today + 2;
            actions.push(
                VersionedAction::SetProtocolVersion {
                    version: ProtocolVersion(2 + u16::from(reference.has_version_3)),
                    min_ready_count: 1,
                }
                .into(),
            );
            if self.generator.random() {
                reference.horizon = reference.today;
                actions.push(
                    VersionedAction::SetLastLegacyDate {
                        date: Day(reference.today - 1),
                    }
                    .into(),
                );
            }
            reference.renew_claims(reference.today);
        }
        self.network
            .apply_change(actions, self.height, self.timestamp_ms);
        self.ledger.set_network(&self.network.genesis);
        self.replica.set_network(&self.network.genesis);
    }

    /// The promise to users, independent of the reference: a resending that keeps its date and an id moves no money.
    fn check_at_most_once(&self, order: &Order) {
        for (earlier, outcome) in &self.log {
            let shares_id = (0..3).any(|index| {
                !order.ids[index].is_empty() && order.ids[index] == earlier.ids[index]
            }) || order
                .list_ids()
                .iter()
                .any(|(_, id)| earlier.list_ids().iter().any(|(_, other)| id == other));
            assert!(
                !(shares_id && outcome.consumes_sequence() && earlier.date == order.date),
                "{order:?} settled after {earlier:?} was {outcome}"
            );
        }
    }
}

fn draw_day_count(generator: &mut StdRng) -> Option<u16> {
    *[None, Some(1), Some(1), Some(2), Some(9)]
        .choose(generator)
        .unwrap()
}

/// `ID_HISTORY_COUNT` selects a longer search.
#[test]
fn every_outcome_agrees_with_the_reference() {
    let history_count = std::env::var("ID_HISTORY_COUNT").map_or(300, |text| text.parse().unwrap());
    let mut codes = HashSet::new();
    for (seed, has_version_3) in (0..history_count).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut history = History::new(seed, has_version_3);
        for _ in 0..BLOCK_COUNT {
            history.start_block();
            let orders = Vec::from_iter(
                (0..history.generator.random_range(0..4)).map(|_| history.draw_order()),
            );
            let transactions = Vec::from_iter(orders.iter().map(|order| history.sign_order(order)));
            for (order, outcome) in orders.into_iter().zip(history.execute_block(&transactions)) {
                let expected = history.reference.execute_order(&order);
                assert_eq!(
                    outcome, expected,
                    "seed {seed}, version 3: {has_version_3}, height {}: {order:?}",
                    history.height
                );
                if outcome == Outcome::Settled {
                    history.check_at_most_once(&order);
                }
                history.log.push((order, outcome));
                codes.insert(outcome.to_code());
            }
            if history.height > history.network.committee.get_first_height() + 1
                && history.generator.random_bool(0.1)
            {
                history.apply_change();
            }
        }
    }
    let expected_codes = [0, 1, 18, 130, 131, 133, 136, 137]
        .into_iter()
        .chain(33..40)
        .chain(41..48);
    assert_eq!(codes, expected_codes.collect());
}
