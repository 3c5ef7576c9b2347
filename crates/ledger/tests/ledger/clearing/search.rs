//! Seeded histories, in which each outcome, resolution and balance is compared with a model.
//!
//! A second ledger is restored from the first one's encoded accounts at random blocks, and replays its certified
//! outcomes without an index. `CLEARING_SEED_COUNT` sets the length of the search.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatrena_ledger::StateTree;
use vatrena_types::Outcome::*;
use vatrena_types::{Blocks, DEFAULT_INSTANT_TIMEOUT_MS, ReservationKey, decode, encode};

use super::*;
use crate::{CUSTOMERS, create_genesis};

const NAMES: [&str; 3] = ["alice", "bob", "carol"];
const BLOCK_COUNT: u64 = 60;

#[derive(Clone, Copy, Default)]
struct ModelAccount {
    balance: i64,
    credit_limit: i64,
    is_frozen: bool,
    blocks: Blocks,
}

#[derive(Clone)]
struct ModelPayment {
    transaction: Transaction,
    payer: usize,
    payee: usize,
    amount: i64,
    /// Present while it is reserved.
    deadline_ms: Option<u64>,
    is_settled: bool,
    is_recalled: bool,
    is_returned: bool,
    /// Present from the block after its settlement.
    receipt: Option<SettlementReceipt>,
}

struct World {
    generator: ChaCha8Rng,
    network: TestNetwork,
    ledger: Ledger,
    used_ids: UsedIds,
    timestamp_ms: u64,
    next_serial: u64,
    accounts: [ModelAccount; 3],
    payments: Vec<ModelPayment>,
    /// Those of the block in progress, by the index of the payment.
    resolutions: BTreeMap<usize, (Outcome, Option<ReasonCode>)>,
}

impl World {
    fn new(seed: u64) -> Self {
        Self {
            generator: ChaCha8Rng::seed_from_u64(seed),
            network: TestNetwork::new(1),
            ledger: create_ledger(),
            used_ids: UsedIds::default(),
            timestamp_ms: 100_000,
            next_serial: 0,
            accounts: std::array::from_fn(|index| ModelAccount {
                balance: CUSTOMERS[index].3 as i64,
                credit_limit: CUSTOMERS[index].4 as i64,
                ..ModelAccount::default()
            }),
            payments: Vec::new(),
            resolutions: BTreeMap::new(),
        }
    }

    fn sum_reserved(&self, account: usize) -> i64 {
        let open = self
            .payments
            .iter()
            .filter(|payment| payment.payer == account && payment.deadline_ms.is_some());
        open.map(|payment| payment.amount).sum()
    }

    fn check_parties(&self, source: usize, destination: usize) -> Result<(), Outcome> {
        match (self.accounts[source], self.accounts[destination]) {
            (source, _) if source.is_frozen => Err(PayerFrozen),
            (_, destination) if destination.is_frozen => Err(PayeeFrozen),
            (source, _) if source.blocks.debits => Err(PayerBlocked),
            (_, destination) if destination.blocks.credits => Err(PayeeBlocked),
            _ => Ok(()),
        }
    }

    fn check_funds(&self, source: usize, amount: i64) -> Result<(), Outcome> {
        let account = self.accounts[source];
        let is_covered =
            account.balance - self.sum_reserved(source) + account.credit_limit >= amount;
        is_covered.then_some(()).ok_or(InsufficientFunds)
    }

    fn move_funds(&mut self, source: usize, destination: usize, amount: i64) {
        self.accounts[source].balance -= amount;
        self.accounts[destination].balance += amount;
    }

    fn end_reservation(&mut self, index: usize, outcome: Outcome, reason: Option<ReasonCode>) {
        let payment = &mut self.payments[index];
        (payment.deadline_ms, payment.is_settled) = (None, outcome == Settled);
        assert_eq!(self.resolutions.insert(index, (outcome, reason)), None);
    }

    fn sign_next(
        &mut self,
        signer: &str,
        operation: Operation,
        original: Option<Box<Original>>,
    ) -> Transaction {
        self.next_serial += 1;
        sign_operation(
            &self.ledger,
            (signer, self.next_serial),
            operation,
            original,
            None,
        )
    }

    /// Prefers recent payments, since only those can be reserved.
    fn draw_payment(&mut self) -> Option<usize> {
        let count = self.payments.len();
        (count > 0).then(|| self.generator.random_range(count.saturating_sub(6)..count))
    }

    /// Mostly returns `expected`.
    fn draw_signer(&mut self, expected: usize) -> usize {
        if self.generator.random_bool(0.9) {
            expected
        } else {
            self.generator.random_range(0..NAMES.len())
        }
    }

    fn create_payment(&mut self) -> (Transaction, Outcome) {
        let [payer, payee] = [(); 2].map(|()| self.generator.random_range(0..NAMES.len()));
        let (amount, is_instant) = (
            self.generator.random_range(1..40),
            self.generator.random_bool(0.7),
        );
        let accepted_at_ms = self
            .generator
            .random_bool(0.3)
            .then(|| self.timestamp_ms + 1_000 - 1_000 * self.generator.random_range(0..10));
        let deadline_ms =
            accepted_at_ms.unwrap_or(u64::MAX).min(self.timestamp_ms) + DEFAULT_INSTANT_TIMEOUT_MS;
        let operation = match is_instant {
            true => create_reserve(NAMES[payee], amount as u64, accepted_at_ms),
            false => Operation::Pay {
                payee: parse_account(NAMES[payee]),
                currency: parse_currency("EUR"),
                amount: amount as u64,
            },
        };
        let transaction = self.sign_next(NAMES[payer], operation, None);
        let is_timely = !is_instant || deadline_ms >= self.timestamp_ms;
        let result = self
            .check_parties(payer, payee)
            .and(is_timely.then_some(()).ok_or(TooLate))
            .and(self.check_funds(payer, amount));
        if let Err(outcome) = result {
            return (transaction, outcome);
        }
        if !is_instant {
            self.move_funds(payer, payee, amount);
        }
        self.payments.push(ModelPayment {
            transaction: transaction.clone(),
            payer,
            payee,
            amount,
            deadline_ms: is_instant.then_some(deadline_ms),
            is_settled: !is_instant,
            is_recalled: false,
            is_returned: false,
            receipt: None,
        });
        (transaction, if is_instant { Reserved } else { Settled })
    }

    fn create_answer(&mut self) -> Option<(Transaction, Outcome)> {
        let index = self.draw_payment()?;
        let ModelPayment {
            transaction,
            payer,
            payee,
            amount,
            deadline_ms,
            ..
        } = self.payments[index].clone();
        let (payment, signer) = (
            ReservationKey::from_transaction(&transaction)?,
            self.draw_signer(payee),
        );
        let accepts = self.generator.random_bool(0.7);
        let operation = if accepts {
            Operation::Accept { payment }
        } else {
            Operation::Reject {
                payment,
                reason: REASON,
            }
        };
        let mut outcome = Settled;
        if deadline_ms.is_none() || signer != payee {
            outcome = NotReserved;
        } else if !accepts {
            self.end_reservation(index, Declined, Some(REASON));
        } else if let Err(rejection) = self.check_parties(payer, payee) {
            self.end_reservation(index, Declined, Some(ReasonCode::BLOCKED_ACCOUNT));
            outcome = rejection;
        } else {
            self.end_reservation(index, Settled, None);
            self.move_funds(payer, payee, amount);
        }
        Some((self.sign_next(NAMES[signer], operation, None), outcome))
    }

    /// A payment without a receipt gets a forged one.
    fn create_follow_up(&mut self) -> Option<(Transaction, Outcome)> {
        let index = self.draw_payment()?;
        let payment = self.payments[index].clone();
        let (payer, payee) = (payment.payer, payment.payee);
        let amount = self.generator.random_range(1..payment.amount + 5);
        let (operation, expected_signer) = match self.generator.random_range(0..4) {
            0 => (
                Operation::Recall {
                    payee: parse_account(NAMES[payee]),
                    reason: REASON,
                },
                payer,
            ),
            1 => (
                Operation::RefuseRecall {
                    payer: parse_account(NAMES[payer]),
                    reason: REASON,
                },
                payee,
            ),
            _ => (create_return(NAMES[payer], amount as u64), payee),
        };
        let signer = self.draw_signer(expected_signer);
        let outcome = match operation {
            _ if self.accounts[signer].is_frozen => PayerFrozen,
            _ if signer != expected_signer || payment.receipt.is_none() => UnknownOriginal,
            _ if payment.is_returned => AlreadyReturned,
            Operation::RefuseRecall { .. } if !payment.is_recalled => NotRecalled,
            Operation::Return { .. } if amount > payment.amount => AboveOriginal,
            Operation::Return { .. } => self
                .check_parties(payee, payer)
                .and(self.check_funds(payee, amount))
                .err()
                .unwrap_or(Settled),
            _ => Settled,
        };
        match (operation, outcome) {
            (Operation::Recall { .. }, Settled) => self.payments[index].is_recalled = true,
            (Operation::Return { .. }, Settled) => {
                self.payments[index].is_returned = true;
                self.move_funds(payee, payer, amount);
            }
            _ => {}
        }
        let receipt = payment
            .receipt
            .unwrap_or_else(|| prove_settlement(&self.network, &payment.transaction, 1, 0));
        Some((
            self.sign_next(
                NAMES[signer],
                operation,
                Some(Original::from_receipt(&receipt)),
            ),
            outcome,
        ))
    }

    fn create_control(&mut self) -> (Transaction, Outcome) {
        let index = self.generator.random_range(0..NAMES.len());
        let [is_frozen, debits, credits] = [(); 3].map(|()| self.generator.random_bool(0.15));
        let (account, model) = (parse_account(NAMES[index]), &mut self.accounts[index]);
        let (signer, operation) = match self.generator.random_range(0..3) {
            0 => {
                model.is_frozen = is_frozen;
                (
                    CUSTOMERS[index].1,
                    Operation::SetFrozen { account, is_frozen },
                )
            }
            1 => {
                model.blocks = Blocks { debits, credits };
                (
                    "issuer-eur",
                    Operation::SetBlocks {
                        account,
                        blocks: model.blocks,
                    },
                )
            }
            _ => {
                model.credit_limit = self.generator.random_range(0..50);
                (
                    "issuer-eur",
                    Operation::SetCreditLimit {
                        account,
                        credit_limit: model.credit_limit as u64,
                    },
                )
            }
        };
        (self.sign_next(signer, operation, None), Settled)
    }

    /// Returns a transaction, which the model has executed, and its outcome there.
    fn draw_step(&mut self) -> Option<(Transaction, Outcome)> {
        match self.generator.random_range(0..20) {
            0..7 => Some(self.create_payment()),
            7..13 => self.create_answer(),
            13..17 => self.create_follow_up(),
            17..19 => Some(self.create_control()),
            _ => {
                let index = self.draw_payment()?;
                Some((
                    self.payments[index].transaction.clone(),
                    Duplicate(vatrena_types::IdMask::from_bits(1)?),
                ))
            }
        }
    }

    /// Executes one block on the ledger, on `replica` and on the model, and adds its outcomes to `seen_codes`.
    fn run_block(&mut self, height: u64, replica: &mut Ledger, seen_codes: &mut BTreeSet<u8>) {
        // Multiples of a second make timestamps equal to deadlines.
        self.timestamp_ms += self.generator.random_range(1..4)
            * [1_000, 1_000, 1_000, 1]
                .choose(&mut self.generator)
                .unwrap();
        let timestamp_ms = self.timestamp_ms;
        for index in 0..self.payments.len() {
            if self.payments[index]
                .deadline_ms
                .is_some_and(|deadline_ms| deadline_ms < timestamp_ms)
            {
                self.end_reservation(index, TimedOut, None);
            }
        }
        let step_count = self.generator.random_range(0..8);
        let (transactions, expected): (Vec<_>, Vec<_>) =
            (0..step_count).filter_map(|_| self.draw_step()).unzip();
        let expected_resolutions =
            Vec::from_iter(std::mem::take(&mut self.resolutions).into_iter().map(
                |(index, (outcome, reason))| {
                    (self.payments[index].transaction.get_id(), outcome, reason)
                },
            ));
        for (ledger, certified, used_ids) in [
            (&mut self.ledger, &[][..], &mut self.used_ids),
            (&mut *replica, &expected, &mut UsedIds::default()),
        ] {
            ledger.begin_block(Height(height), timestamp_ms);
            let executions = ledger.replay_batch(&transactions, certified, timestamp_ms, used_ids);
            assert_eq!(
                Vec::from_iter(executions.iter().map(|execution| execution.outcome)),
                expected,
                "block {height}"
            );
            let resolutions = ledger.finish_block().into_iter();
            let resolutions = resolutions.map(|resolution| {
                (
                    resolution.origin.transaction_id,
                    resolution.outcome,
                    resolution.reason,
                )
            });
            assert_eq!(
                Vec::from_iter(resolutions),
                expected_resolutions,
                "block {height}"
            );
        }
        let outcomes = expected
            .into_iter()
            .chain(expected_resolutions.iter().map(|resolution| resolution.1));
        seen_codes.extend(outcomes.map(Outcome::to_code));
        for payment in self
            .payments
            .iter_mut()
            .filter(|payment| payment.is_settled && payment.receipt.is_none())
        {
            let receipt =
                prove_settlement(&self.network, &payment.transaction, height, timestamp_ms);
            record_block(&mut self.used_ids, payment.receipt.insert(receipt));
        }
    }

    fn check_accounts(&self) {
        self.ledger.check_conservation().unwrap();
        for (index, name) in NAMES.into_iter().enumerate() {
            let account = get_account(&self.ledger, name);
            let actual = (account.balance, account.status.get_reserved_amount() as i64);
            assert_eq!(
                actual,
                (self.accounts[index].balance, self.sum_reserved(index)),
                "{name}"
            );
        }
    }
}

#[test]
fn seeded_histories_equal_the_model() {
    let seed_count = std::env::var("CLEARING_SEED_COUNT").map_or(100, |text| text.parse().unwrap());
    let mut seen_codes = BTreeSet::new();
    for seed in 0..seed_count {
        println!("seed {seed}");
        let (mut world, mut replica) = (World::new(seed), create_ledger());
        let mut tree = StateTree::new(world.ledger.get_accounts());
        for height in 1..=BLOCK_COUNT {
            world.run_block(height, &mut replica, &mut seen_codes);
            world.check_accounts();
            tree.update_accounts(&world.ledger.take_changes());
            assert_eq!(
                tree.get_root(),
                StateTree::new(replica.get_accounts()).get_root(),
                "block {height}"
            );
            if world.generator.random_bool(0.2) {
                replica =
                    Ledger::from_accounts(decode(&encode(world.ledger.get_accounts())).unwrap())
                        .unwrap();
                replica.set_network(&create_genesis());
            }
        }
    }
    for outcome in [
        Reserved,
        Declined,
        TimedOut,
        TooLate,
        NotReserved,
        InsufficientFunds,
        PayerFrozen,
        PayeeFrozen,
        PayerBlocked,
        PayeeBlocked,
        UnknownOriginal,
        AlreadyReturned,
        AboveOriginal,
        NotRecalled,
    ] {
        assert!(
            seen_codes.contains(&outcome.to_code()),
            "no history has the outcome {outcome}"
        );
    }
}
