//! Applies events to a network, and checks the promises. The checks see only rows, reported statuses and
//! the payee's balance.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use vatrena_payment_file::SETTLEMENT_DATE_ATTRIBUTE;
use vatrena_payments::{Attempt, Payment, Rejection, Status};
use vatrena_types::testing::{parse_account, sign_legacy_payment};
use vatrena_types::{
    Day, Operation, Outcome, ProtocolVersion, ReasonCode, SettlementReceipt, VersionedAction,
};

use crate::network::{Defect, Network, get_key};
use crate::row::{Row, convert_day, is_uuid, normalize_id};

/// A lying node chooses among this many of the newest receipts, and among as many of the oldest.
const MAX_CHOSEN_RECEIPTS: usize = 3;

/// The circumstance in which a row is sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Condition {
    Valid,
    /// The payer is frozen, so the ledger rejects the payment.
    Frozen,
    /// The row is invalid or cancelled, so the client sends a `Void`.
    Void,
    Expired,
    WrongKey,
    /// A Byzantine node answers from the log, and does not order the transaction.
    Unordered,
    /// The transaction is ordered although its own receipt exists, as in a race of two runs.
    Raced,
}

#[derive(Debug, Clone, Copy)]
pub enum Event {
    /// Without `is_answered`, the client crashes before it reports.
    Send {
        row: Row,
        condition: Condition,
        is_answered: bool,
    },
    /// Release 0.`minor_version`.0 sends the row.
    SendLegacy {
        row: Row,
        minor_version: u8,
    },
    AdvanceDays(i16),
    SetWindow(Option<u16>),
    /// With `is_immediate`, the members state that no release before 0.3.0 has run since yesterday.
    Activate {
        is_immediate: bool,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Report {
    Settled,
    Rejected,
    Withheld,
    Unknown,
}

impl From<Option<Status>> for Report {
    fn from(status: Option<Status>) -> Self {
        match status {
            Some(Status::Settled) => Self::Settled,
            Some(Status::Rejected(_)) => Self::Rejected,
            Some(Status::Withheld(_) | Status::Reserved) => Self::Withheld,
            None => Self::Unknown,
        }
    }
}

/// What a node returns. A row that is dated before the horizon is looked up, and has no own receipt.
pub struct Answer {
    pub own: Option<SettlementReceipt>,
    pub receipts: Vec<SettlementReceipt>,
}

#[derive(Clone, Copy)]
struct Settlement {
    row: Row,
    day: i16,
    /// `None` for a transaction of version 6.
    minor_version: Option<u8>,
}

#[derive(Clone)]
pub struct World {
    pub network: Network,
    /// What the client reported by a correct node's last answer.
    pub last_status: Option<Status>,
    /// The promises cover a row whose date is at least this.
    first_promised_date: i16,
    window_days: Option<u16>,
    settlements: Vec<Settlement>,
    reports: BTreeSet<(Row, Report)>,
    /// The UUIDs that an earlier release claimed as text, with that text.
    legacy_uuid_texts: BTreeSet<&'static str>,
    /// Those of them that were then sent in another encoding or field. The only exception to the promises:
    /// statuses under two such encodings need not agree.
    reencoded_ids: BTreeSet<String>,
}

impl World {
    pub fn new(genesis_version: u32, retention_days: Option<u16>) -> Self {
        let mut world = Self {
            network: Network::new(genesis_version, retention_days),
            last_status: None,
            first_promised_date: i16::MIN,
            window_days: retention_days,
            settlements: Vec::new(),
            reports: BTreeSet::new(),
            legacy_uuid_texts: BTreeSet::new(),
            reencoded_ids: BTreeSet::new(),
        };
        world.apply_event(Event::AdvanceDays(0)).unwrap();
        world
    }

    pub fn is_active(&self) -> bool {
        self.network.committee.genesis.get_rules().has_payment_ids()
    }

    /// Fails if a promise is broken. An event that the epoch does not permit is skipped.
    pub fn apply_event(&mut self, event: Event) -> Result<()> {
        match (event, self.is_active()) {
            (
                Event::Send {
                    row,
                    condition,
                    is_answered,
                },
                true,
            ) => self.send_row(row, condition, is_answered)?,
            (Event::SendLegacy { row, minor_version }, false) => {
                self.send_legacy_row(row, minor_version)
            }
            (Event::Activate { is_immediate }, false) => self.activate_ids(is_immediate),
            (Event::AdvanceDays(day_count), _) => self.network.advance_days(day_count),
            (Event::SetWindow(days), true) => {
                self.window_days = days;
                self.network
                    .apply_change(vec![VersionedAction::SetIdWindow { days }]);
            }
            _ => {}
        }
        if let Some(day_count) = self.window_days.filter(|_| self.is_active()) {
            self.first_promised_date = self
                .first_promised_date
                .max(self.network.day - day_count as i16);
        }
        Ok(())
    }

    fn activate_ids(&mut self, is_immediate: bool) {
        let mut actions = vec![VersionedAction::SetProtocolVersion {
            version: ProtocolVersion::PAYMENT_IDS,
            min_ready_count: 1,
        }];
        let is_immediate = is_immediate || self.network.defect == Some(Defect::NoActivationDelay);
        actions
            .extend(is_immediate.then_some(VersionedAction::SetLastLegacyDate { date: Day::MIN }));
        self.network.apply_change(actions);
        self.first_promised_date = self.network.day + if is_immediate { 0 } else { 2 };
        self.window_days = self.window_days.map(|day_count| 2 * day_count + 2);
    }

    fn send_row(&mut self, row: Row, condition: Condition, is_answered: bool) -> Result<()> {
        let payment = row.to_payment();
        let other_texts = self
            .legacy_uuid_texts
            .iter()
            .filter(|text| !row.id_texts[1..].contains(text));
        self.reencoded_ids.extend(
            &other_texts
                .map(|text| normalize_id(text))
                .collect::<BTreeSet<_>>()
                & &row.list_ids(),
        );
        let receipts = self.network.list_receipts(&payment, true);
        if self.network.defect == Some(Defect::RejectionWithoutVoid)
            && condition == Condition::Void
            && receipts.is_empty()
        {
            return self.record_report(row, Report::Rejected);
        }
        let has_own_receipt = receipts
            .iter()
            .any(|receipt| payment.has_same_identity(&receipt.transaction));
        if condition == Condition::Raced || !has_own_receipt && condition != Condition::Unordered {
            let balance = self.network.get_payee_balance();
            let outcome = self.execute_payment(&payment, condition);
            let is_authorized = !matches!(condition, Condition::Expired | Condition::WrongKey);
            ensure!(
                is_authorized || !outcome.consumes_sequence(),
                "a transaction that is {condition:?} claimed ids"
            );
            if self.network.get_payee_balance() != balance {
                self.record_settlement(row)?;
            }
        }
        if !is_answered {
            return Ok(());
        }
        self.last_status = self
            .create_correct_answer(&payment)
            .and_then(|answer| self.compute_status(&payment, &answer));
        let statuses = self
            .list_possible_answers(&payment)
            .into_iter()
            .map(|answer| self.compute_status(&payment, &answer));
        let reports = BTreeSet::from_iter(statuses.chain([self.last_status]).map(Report::from));
        reports
            .into_iter()
            .try_for_each(|report| self.record_report(row, report))
    }

    fn execute_payment(&mut self, payment: &Payment, condition: Condition) -> Outcome {
        let payer = payment
            .transfer
            .map_or(parse_account("alice"), |transfer| transfer.payer);
        let (attempt, key) = (self.network.create_attempt(), get_key(payer));
        let transaction = match condition {
            Condition::Void => payment.sign_void(payer, (ReasonCode::CANCELLED, ""), attempt, key),
            Condition::Expired => payment.sign_payment(
                Attempt {
                    expires_at_ms: 0,
                    ..attempt
                },
                key,
            ),
            Condition::WrongKey => payment.sign_payment(attempt, get_key(parse_account("bob"))),
            _ => payment.sign_payment(attempt, key),
        };
        let set_frozen = |network: &mut Network, is_frozen| {
            if condition == Condition::Frozen {
                network.settle_operation(
                    "member-0",
                    Operation::SetFrozen {
                        account: payer,
                        is_frozen,
                    },
                );
            }
        };
        set_frozen(&mut self.network, true);
        let outcome = self.network.execute_transaction(transaction.unwrap());
        set_frozen(&mut self.network, false);
        outcome
    }

    fn is_before_horizon(&self, payment: &Payment) -> bool {
        payment
            .details
            .business_date
            .is_some_and(|date| date < self.network.get_horizon())
    }

    fn is_usable_own_receipt(&self, payment: &Payment, receipt: &SettlementReceipt) -> bool {
        payment.has_same_identity(&receipt.transaction) && !self.is_before_horizon(payment)
    }

    pub fn create_correct_answer(&self, payment: &Payment) -> Option<Answer> {
        let receipts = self.network.list_receipts(payment, true);
        let own = receipts
            .iter()
            .find(|receipt| self.is_usable_own_receipt(payment, receipt))
            .cloned();
        (own.is_some() || self.is_before_horizon(payment)).then_some(Answer { own, receipts })
    }

    /// Lists what a Byzantine node can answer: any own receipt with any subset of the executed transactions
    /// in the log, also those whose claims have expired.
    pub fn list_possible_answers(&self, payment: &Payment) -> Vec<Answer> {
        let mut receipts = self.network.list_receipts(payment, false);
        let own_receipts = receipts
            .iter()
            .filter(|receipt| self.is_usable_own_receipt(payment, receipt));
        let own_receipts = Vec::from_iter(
            own_receipts
                .cloned()
                .map(Some)
                .chain(self.is_before_horizon(payment).then_some(None)),
        );
        receipts.retain(|receipt| !receipt.proof.outcome.is_duplicate());
        if receipts.len() > 2 * MAX_CHOSEN_RECEIPTS {
            receipts.drain(MAX_CHOSEN_RECEIPTS..receipts.len() - MAX_CHOSEN_RECEIPTS);
        }
        let mut answers = Vec::new();
        for own in own_receipts {
            for subset in 0..1 << receipts.len() {
                let chosen = receipts
                    .iter()
                    .enumerate()
                    .filter(|(index, _)| subset >> index & 1 == 1);
                answers.push(Answer {
                    own: own.clone(),
                    receipts: chosen.map(|(_, receipt)| receipt.clone()).collect(),
                });
            }
        }
        answers
    }

    pub fn compute_status(&self, payment: &Payment, answer: &Answer) -> Option<Status> {
        let context = self.network.create_context(answer.own.as_ref());
        Some(match &answer.own {
            Some(own) => {
                payment
                    .compute_status(own, &answer.receipts, context)?
                    .status
            }
            None => {
                payment
                    .compute_past_status(&answer.receipts, context)
                    .status
            }
        })
    }

    /// Approximates an earlier release by the claims that it leaves for the new rule to meet.
    fn send_legacy_row(&mut self, row: Row, minor_version: u8) {
        let [uetr, transaction_id, instruction_id] = row.id_texts;
        let has_only_instruction_id =
            minor_version >= 3 && uetr.is_empty() && transaction_id.is_empty();
        let reference = if has_only_instruction_id {
            instruction_id
        } else {
            transaction_id
        };
        let is_resending = self.settlements.iter().any(|paid| {
            paid.row.transfer == row.transfer && !paid.row.list_shared_ids(&row).is_empty()
        });
        let claimed_ids: &[_] = match minor_version {
            1 => &[["", "", ""]],
            // The added ids of a resending get a `ReserveId` each.
            _ if is_resending => &[[uetr, "", ""], ["", reference, ""]],
            5 => &[[uetr, reference, ""]],
            // A used `TxId` is paid under the UETR alone.
            _ => &[[uetr, reference, ""], [uetr, "", ""]][..1 + usize::from(!uetr.is_empty())],
        };
        for &id_texts in claimed_ids {
            let mut payment = Row { id_texts, ..row }.to_payment();
            let (transfer, date) = (
                payment.transfer.unwrap(),
                payment.details.business_date.take(),
            );
            if is_resending && !payment.has_ids() {
                continue;
            }
            payment.details.business_date =
                date.filter(|_| self.window_days.is_some() && payment.has_ids());
            let recorded_date = date.filter(|_| minor_version >= 3);
            payment.details.attributes.extend(
                recorded_date.map(|date| (SETTLEMENT_DATE_ATTRIBUTE.to_owned(), date.to_string())),
            );
            let operation = if is_resending {
                Operation::ReserveId
            } else {
                transfer.to_operation()
            };
            let body = self.network.create_body(transfer.payer, operation);
            let transaction = sign_legacy_payment(
                body,
                &payment.details,
                row.remittance.as_bytes(),
                get_key(transfer.payer),
            );
            if self.network.execute_transaction(transaction) != Outcome::Settled {
                continue;
            }
            self.legacy_uuid_texts
                .extend(Some(id_texts[1]).filter(|text| is_uuid(text)));
            if !is_resending {
                return self.settlements.push(Settlement {
                    row,
                    day: self.network.day,
                    minor_version: Some(minor_version),
                });
            }
        }
    }

    fn is_promised(&self, row: &Row) -> bool {
        row.date.is_none_or(|date| date >= self.first_promised_date)
    }

    /// Returns whether the manual promises to recognize `row` as a resending of `paid`.
    fn is_covered(&self, row: &Row, paid: &Settlement) -> bool {
        let shared_ids = row.list_shared_ids(&paid.row);
        let Some(minor_version) = paid.minor_version else {
            return paid.row == *row || !shared_ids.is_empty() && self.is_promised(&paid.row);
        };
        let retention = self
            .network
            .committee
            .genesis
            .parameters
            .id_retention_days
            .0;
        let is_stored = retention
            .zip(paid.row.date)
            .is_none_or(|(day_count, date)| {
                date + 2 * day_count as i16 + 2 >= self.first_promised_date
            });
        let [uetr, reference, _] = paid.row.id_texts;
        let has_claimed_id = minor_version >= 2
            && (shared_ids.contains(uetr) || !is_uuid(reference) && shared_ids.contains(reference))
            || minor_version >= 3
                && Row {
                    date: paid.row.date,
                    ..*row
                } == paid.row;
        paid.row == *row || is_stored && has_claimed_id
    }

    fn record_settlement(&mut self, row: Row) -> Result<()> {
        for paid in &self.settlements {
            let keeps_date_and_id =
                paid.row.date == row.date && !row.list_shared_ids(&paid.row).is_empty();
            let is_closed_date = keeps_date_and_id && !self.is_promised(&row);
            ensure!(
                !self.is_covered(&row, paid) && !is_closed_date,
                "paid twice: {:?} and {row:?}",
                paid.row
            );
        }
        for (reported, report) in &self.reports {
            let is_resending = *reported == row
                || self.is_promised(reported) && !row.list_shared_ids(reported).is_empty();
            ensure!(
                !is_resending,
                "{row:?} settled after {reported:?} was {report:?}"
            );
        }
        self.settlements.push(Settlement {
            row,
            day: self.network.day,
            minor_version: None,
        });
        Ok(())
    }

    fn record_report(&mut self, row: Row, report: Report) -> Result<()> {
        if report == Report::Unknown || self.reports.contains(&(row, report)) {
            return Ok(());
        }
        let equal_transfers = self
            .settlements
            .iter()
            .filter(|paid| row.transfer.is_none() || row.transfer == paid.row.transfer);
        let equal_transfers = Vec::from_iter(equal_transfers.copied());
        let accepted_rows = self
            .reports
            .iter()
            .filter(|(other, report)| *report == Report::Settled && other.transfer == row.transfer);
        let mut accepted_rows = accepted_rows.map(|(other, _)| *other);
        let is_exempt = |row: &Row| !row.list_ids().is_disjoint(&self.reencoded_ids);
        if report == Report::Rejected {
            // A row that was reported as settled is a resending of a payment, with all of its ids.
            let resendings = accepted_rows.clone().filter(|other| !is_exempt(other));
            let resendings = resendings.map(|row| Settlement {
                row,
                day: 0,
                minor_version: None,
            });
            let is_paid = resendings
                .chain(equal_transfers.clone())
                .any(|paid| self.is_covered(&row, &paid));
            ensure!(
                !is_paid,
                "{row:?} is rejected, although a version of it has settled"
            );
        }
        if report == Report::Settled {
            ensure!(
                is_exempt(&row) || !self.reports.contains(&(row, Report::Rejected)),
                "{row:?} is settled after it was rejected"
            );
            ensure!(
                equal_transfers
                    .iter()
                    .any(|paid| is_own_settlement(&row, paid)),
                "{row:?} is settled without a payment of its UUID or date"
            );
            let has_unrelated_row =
                accepted_rows.any(|other| other.list_shared_ids(&row).is_empty());
            ensure!(
                equal_transfers.len() > 1 || !has_unrelated_row,
                "{row:?} is settled by the payment of another row"
            );
        }
        self.reports.insert((row, report));
        Ok(())
    }

    /// Checks that a rerun of `row`, which was just answered, keeps its status, and that a correction is paid.
    pub fn check_progress(&self, row: Row) -> Result<()> {
        let mut world = self.clone();
        world.send_row(row, Condition::Valid, true)?;
        let (status, rerun_status) = (self.last_status, world.last_status);
        ensure!(
            status.is_none() || status == rerun_status,
            "{row:?} was {status:?}, and is {rerun_status:?}"
        );
        let date =
            (world.network.day..).find(|&date| convert_day(date) >= world.network.get_horizon());
        world.send_row(
            Row {
                id_texts: ["", "correction", ""],
                date,
                ..row
            },
            Condition::Valid,
            true,
        )?;
        ensure!(
            world.last_status == Some(Status::Settled),
            "the correction of {row:?} is {:?}",
            world.last_status
        );
        Ok(())
    }
}

/// Returns whether `paid` shares a UUID with `row`, or another id and its date. An earlier release's undated
/// payment also has the date of its block, and release 0.2.0 recorded no date.
fn is_own_settlement(row: &Row, paid: &Settlement) -> bool {
    let shared_ids = row.list_shared_ids(&paid.row);
    let has_same_date = row.date == paid.row.date
        || paid.minor_version >= Some(3) && paid.row.date.is_none() && row.date == Some(paid.day)
        || paid.minor_version == Some(2) && row.date.is_none();
    shared_ids.iter().any(|id| has_same_date || is_uuid(id))
}

/// Returns the name of `status` in the table of cases and in the test vectors.
pub fn format_status(status: Option<Status>) -> &'static str {
    match status {
        Some(Status::Settled) => "settled",
        Some(Status::Reserved) => "reserved",
        Some(Status::Rejected(Rejection::Ledger(_))) => "rejected",
        Some(Status::Rejected(Rejection::Voided(_))) => "voided",
        Some(Status::Rejected(Rejection::Duplicate)) => "duplicate",
        Some(Status::Withheld(_)) => "withheld",
        None => "unknown",
    }
}
