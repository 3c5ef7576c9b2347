//! The identity rule of `docs/payment-files.md`. It shares no code with the product.

use std::fmt;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Interface {
    Pacs008,
    Csv,
    Command,
}

/// One attempt to pay. Each field numbers a value within its case, and 0 stands for an absent one.
#[derive(Debug, Clone, Copy)]
pub struct Submission {
    pub interface: Interface,
    pub uetr: u8,
    /// The `TxId`, the `payment_id` or `--reference`.
    pub reference: u8,
    pub end_to_end_id: u8,
    pub instruction_id: u8,
    /// The `MsgId` or the batch id.
    pub batch_id: u8,
    pub sequence: u8,
    pub payer: u8,
    pub amount: u8,
    pub date: u8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Report {
    Settled,
    Rejected,
    /// A possible duplicate, or a refused file: no statement about whether the payment has moved money.
    Withheld,
}

#[derive(Debug, Clone, Copy)]
pub struct Step {
    pub submission: Submission,
    pub report: Report,
    /// Whether the payee's statement gained the submission's transfer.
    pub has_moved: bool,
}

fn are_equal(first: u8, second: u8) -> bool {
    first != 0 && first == second
}

fn are_different(first: u8, second: u8) -> bool {
    first != 0 && second != 0 && first != second
}

impl Submission {
    /// Returns whether the interface can express the submission, and whether anything identifies it.
    pub fn is_valid(&self) -> bool {
        let has_one_scheme = self.has_payment_id() != (self.sequence != 0);
        match self.interface {
            Interface::Pacs008 => {
                self.sequence == 0 && (self.has_payment_id() || self.instruction_id != 0)
            }
            Interface::Csv => {
                self.instruction_id == 0
                    && (has_one_scheme || self.lacks_ids() && self.batch_id != 0)
            }
            Interface::Command => has_one_scheme && self.instruction_id == 0 && self.batch_id == 0,
        }
    }

    fn has_payment_id(&self) -> bool {
        self.uetr != 0 || self.reference != 0
    }

    pub fn lacks_ids(&self) -> bool {
        !self.has_payment_id() && self.instruction_id == 0 && self.sequence == 0
    }

    fn has_same_transfer(&self, other: &Self) -> bool {
        (self.payer, self.amount) == (other.payer, other.amount)
    }

    fn has_same_batch(&self, other: &Self) -> bool {
        [self.interface, other.interface] == [Interface::Csv; 2]
            && are_equal(self.batch_id, other.batch_id)
    }

    /// Returns whether `self` may be `earlier` with ids added and its batch id dropped.
    fn may_replace_batch_row(&self, earlier: &Self) -> bool {
        earlier.lacks_ids()
            && (self.interface, self.batch_id, self.payer) == (Interface::Csv, 0, earlier.payer)
    }

    fn shares_id(&self, other: &Self) -> bool {
        are_equal(self.uetr, other.uetr)
            || are_equal(self.reference, other.reference)
            || are_equal(self.instruction_id, other.instruction_id)
            || are_equal(self.sequence, other.sequence) && self.payer == other.payer
            || self.has_same_batch(other)
    }

    /// Returns whether the ids make `self` a version of `earlier`, so that at most one may move money.
    fn is_version(&self, earlier: &Self) -> bool {
        let has_same_amount = self.amount == earlier.amount;
        let is_transaction_id_reused = [self.interface, earlier.interface]
            == [Interface::Pacs008; 2]
            && are_different(self.uetr, earlier.uetr)
            && match (self.end_to_end_id, earlier.end_to_end_id) {
                (0, 0) => self.date != earlier.date,
                (0, _) | (_, 0) => self.date != earlier.date || !has_same_amount,
                (own, other) => own != other,
            };
        let is_instruction_id_binding = match [self, earlier].map(Self::has_payment_id) {
            [true, true] => false,
            [false, false] => true,
            _ => self.end_to_end_id == earlier.end_to_end_id || has_same_amount,
        };
        let has_other_scheme = (self.sequence == 0) != (earlier.sequence == 0);
        are_equal(self.uetr, earlier.uetr)
            || are_equal(self.reference, earlier.reference) && !is_transaction_id_reused
            || are_equal(self.instruction_id, earlier.instruction_id) && is_instruction_id_binding
            || are_equal(self.sequence, earlier.sequence) && self.payer == earlier.payer
            || self.has_same_batch(earlier)
                && (self.lacks_ids() || earlier.lacks_ids() || has_other_scheme)
            || self.may_replace_batch_row(earlier)
    }
}

/// Returns the last submission of `history` if it has paid, or if its ids belong to an earlier one that has. One
/// that keeps the `TxId` stands for the original, unless it is a pacs.008 transaction with a UETR: only that
/// can give the `TxId` another `EndToEndId` or date.
fn find_paid_version(history: &[Step]) -> Option<Submission> {
    let (step, earlier_steps) = history.split_last()?;
    let own = step.submission;
    if step.has_moved {
        return Some(own);
    }
    let paid_steps = earlier_steps.iter().filter(|step| step.has_moved);
    let original = paid_steps.map(|step| &step.submission).find(|other| {
        let has_only_added_ids = own.is_version(other)
            && own.has_payment_id()
            && !other.lacks_ids()
            && other.sequence == 0
            && !are_different(own.uetr, other.uetr)
            && !are_different(own.end_to_end_id, other.end_to_end_id);
        own.has_same_transfer(other)
            && (are_equal(own.uetr, other.uetr)
                || has_only_added_ids
                || step.report == Report::Settled && own.shares_id(other))
    });
    match original {
        Some(original)
            if are_equal(own.reference, original.reference)
                && original.uetr != 0
                && (own.uetr == 0 || own.interface != Interface::Pacs008) =>
        {
            Some(Submission {
                instruction_id: own.instruction_id,
                ..*original
            })
        }
        _ => (step.report == Report::Settled || original.is_some()).then_some(own),
    }
}

/// Returns the promise that `step` breaks after the steps of `history`.
pub fn find_violation(history: &[Step], step: &Step) -> Option<&'static str> {
    let own = &step.submission;
    let paid_steps = history.iter().filter(|step| step.has_moved);
    let paid = Vec::from_iter(paid_steps.map(|step| step.submission));
    let settled = Vec::from_iter(
        (1..=history.len()).filter_map(|count| find_paid_version(&history[..count])),
    );
    if step.has_moved {
        return match settled.iter().any(|other| own.is_version(other)) {
            true => Some("paid twice"),
            false => {
                (step.report != Report::Settled).then_some("paid, but not reported as settled")
            }
        };
    }
    let is_related = |step: &Step| {
        own.shares_id(&step.submission) || own.may_replace_batch_row(&step.submission)
    };
    if !history.iter().any(is_related) {
        return Some("a new payment was not paid");
    }
    let is_original = |other: &Submission| {
        own.has_same_transfer(other)
            && !are_different(own.uetr, other.uetr)
            && !are_different(own.end_to_end_id, other.end_to_end_id)
    };
    let is_equal_version =
        |other: &Submission| own.is_version(other) && own.has_same_transfer(other);
    match step.report {
        Report::Settled
            if !paid.iter().any(is_original)
                || !settled.iter().any(|other| own.shares_id(other)) =>
        {
            Some("settled on another payment's receipt")
        }
        Report::Rejected if settled.iter().any(is_equal_version) => Some("rejected, but paid"),
        _ => None,
    }
}

impl Submission {
    pub fn get_fields(&mut self) -> [(&'static str, &mut u8); 9] {
        [
            ("uetr", &mut self.uetr),
            ("reference", &mut self.reference),
            ("end_to_end_id", &mut self.end_to_end_id),
            ("instruction_id", &mut self.instruction_id),
            ("batch_id", &mut self.batch_id),
            ("sequence", &mut self.sequence),
            ("payer", &mut self.payer),
            ("amount", &mut self.amount),
            ("date", &mut self.date),
        ]
    }
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut submission = self.submission;
        write!(formatter, "{:?}", submission.interface)?;
        for (name, value) in submission.get_fields() {
            if *value != 0 {
                write!(formatter, " {name}={value}")?;
            }
        }
        let movement = if self.has_moved { " and moved" } else { "" };
        write!(formatter, ": {:?}{movement}", self.report)
    }
}
