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
    /// Whether the payer was frozen.
    pub is_frozen: bool,
    /// What a dry run reported just before. It is `Settled` also for a row that would be sent.
    pub dry_run_report: Option<Report>,
    /// The number of the day, on a network that forgets ids.
    pub day: Option<u16>,
}

/// The `id_retention_days` of a network that forgets ids.
pub const RETENTION_DAYS: u16 = 2;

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

    pub fn has_payment_id(&self) -> bool {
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

    /// Returns whether the two have an id or a sequence that the ledger executes once.
    fn shares_claim(&self, other: &Self) -> bool {
        are_equal(self.uetr, other.uetr)
            || are_equal(self.reference, other.reference)
            || are_equal(self.instruction_id, other.instruction_id)
                && !self.has_payment_id()
                && !other.has_payment_id()
            || are_equal(self.sequence, other.sequence) && self.payer == other.payer
    }

    fn shares_id(&self, other: &Self) -> bool {
        self.shares_claim(other) || are_equal(self.instruction_id, other.instruction_id)
    }

    fn is_related(&self, earlier: &Self) -> bool {
        self.shares_id(earlier)
            || self.has_same_batch(earlier)
            || self.may_replace_batch_row(earlier)
    }

    fn is_equal_version(&self, other: &Self) -> bool {
        self.has_same_transfer(other) && self.shares_id(other)
    }

    /// Returns whether the ids make `self` a version of `earlier`, so that at most one may move money.
    fn is_version(&self, earlier: &Self) -> bool {
        let has_added_or_dropped_ids = are_equal(self.instruction_id, earlier.instruction_id)
            && self.has_payment_id() != earlier.has_payment_id()
            && (self.end_to_end_id == earlier.end_to_end_id || self.amount == earlier.amount);
        let has_other_scheme = (self.sequence == 0) != (earlier.sequence == 0);
        self.is_equal_version(earlier)
            || self.shares_claim(earlier)
            || has_added_or_dropped_ids
            || self.has_same_batch(earlier)
                && (self.lacks_ids() || earlier.lacks_ids() || has_other_scheme)
            || self.may_replace_batch_row(earlier)
    }
}

impl Step {
    /// Returns whether the step binds `later`: it is not older than the retention.
    fn is_retained(&self, later: &Self) -> bool {
        (self.day.zip(later.day))
            .is_none_or(|(day, later_day)| later_day <= day + RETENTION_DAYS + 1)
    }
}

/// Returns whether `own`, whatever its transfer, has an id that `version` has added to a payment of `history`.
fn uses_added_id(own: &Submission, version: &Step, history: &[Step]) -> bool {
    let other = &version.submission;
    let repeats_payment = version.report == Report::Settled
        || (history.iter())
            .any(|first| first.has_moved && other.is_equal_version(&first.submission));
    // On a network that forgets ids, an id that was already used lapses with that use.
    let is_added = |get_id: fn(&Submission) -> u8| {
        are_equal(get_id(own), get_id(other))
            && (version.day.is_none()
                || (history.iter()).all(|first| get_id(&first.submission) != get_id(other)))
    };
    repeats_payment && (is_added(|ids| ids.uetr) || is_added(|ids| ids.reference))
        || version.report == Report::Settled && version.day.is_none() && own.is_version(other)
}

/// Returns the promise that two concurrent steps break after the steps of `history`.
pub fn find_race_violation(history: &[Step], [first, second]: &[Step; 2]) -> Option<&'static str> {
    let (own, other) = (&first.submission, &second.submission);
    if first.has_moved && second.has_moved && own.is_version(other) {
        return Some("paid twice in a race");
    }
    let is_new = |step: &Step| {
        (history.iter()).all(|earlier| !step.submission.is_related(&earlier.submission))
    };
    if is_new(first)
        && is_new(second)
        && own.has_same_transfer(other)
        && !first.has_moved
        && !second.has_moved
    {
        return Some("neither was paid");
    }
    // Each may have seen any part of the other.
    [(first, second), (second, first)]
        .into_iter()
        .find_map(|(step, other)| {
            find_violation(history, step).and(find_violation(&[history, &[*other]].concat(), step))
        })
}

/// Returns the promise that `step` breaks after the steps of `history`.
pub fn find_violation(history: &[Step], step: &Step) -> Option<&'static str> {
    let own = &step.submission;
    let dry_run_expectation = match step.report {
        // The ledger rejects what a dry run would send.
        Report::Rejected if step.is_frozen => step.dry_run_report,
        report => step.dry_run_report.and(Some(report)),
    };
    if step.dry_run_report != dry_run_expectation {
        return Some("the dry run disagrees");
    }
    let iter_retained = || history.iter().filter(|earlier| earlier.is_retained(step));
    // A file that is refused, or that lacks its batch id, is corrected under the same ids.
    let is_binding = |index: usize| {
        let (earlier, is_csv) = (
            &history[index],
            history[index].submission.interface == Interface::Csv,
        );
        let may_be_corrected = earlier.submission.sequence != 0
            || is_csv
                && (history[..index].iter()).any(|first| {
                    first.submission.lacks_ids()
                        || first.submission.sequence != 0
                        || earlier.submission.lacks_ids()
                });
        earlier.is_retained(step)
            && (earlier.report == Report::Settled
                || earlier.report == Report::Withheld && !may_be_corrected)
    };
    let has_equal_version = (0..history.len())
        .any(|index| is_binding(index) && own.is_equal_version(&history[index].submission));
    if step.has_moved {
        let is_paid =
            iter_retained().any(|earlier| earlier.has_moved && own.is_version(&earlier.submission));
        let has_added_id = (0..history.len()).any(|index| {
            is_binding(index) && uses_added_id(own, &history[index], &history[..index])
        });
        return match is_paid || has_equal_version || has_added_id {
            true => Some("paid twice"),
            false => {
                (step.report != Report::Settled).then_some("paid, but not reported as settled")
            }
        };
    }
    if !step.is_frozen
        && !history
            .iter()
            .any(|earlier| own.is_related(&earlier.submission))
    {
        return Some("a new payment was not paid");
    }
    let is_original = |earlier: &Step| {
        let other = &earlier.submission;
        earlier.has_moved
            && own.has_same_transfer(other)
            && !are_different(own.uetr, other.uetr)
            && !are_different(own.end_to_end_id, other.end_to_end_id)
    };
    let is_linked = |earlier: &Step| {
        let other = &earlier.submission;
        earlier.report == Report::Settled && (own.shares_id(other) || own.has_same_batch(other))
    };
    let repeats_paid_batch_row = iter_retained().any(|earlier| {
        let other = &earlier.submission;
        earlier.has_moved
            && own.has_same_transfer(other)
            && own.is_version(other)
            && !own.shares_id(other)
    });
    // A new attempt, under new ids and the same InstrId, leaves the ledger's rejection of the first one true.
    let repeats_rejection = |earlier: &Step| {
        earlier.is_frozen
            && earlier.report == Report::Rejected
            && own.shares_claim(&earlier.submission)
    };
    let has_equal_claim = (0..history.len()).any(|index| {
        let other = &history[index].submission;
        is_binding(index) && own.has_same_transfer(other) && own.shares_claim(other)
    });
    match step.report {
        Report::Settled if !history.iter().any(is_original) || !history.iter().any(is_linked) => {
            Some("settled on another payment's receipt")
        }
        Report::Rejected
            if repeats_paid_batch_row
                || has_equal_claim
                || has_equal_version && !history.iter().any(repeats_rejection) =>
        {
            Some("rejected, but paid")
        }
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
        if let Some(day) = self.day {
            write!(formatter, " on day {day}")?;
        }
        if self.is_frozen {
            write!(formatter, " while frozen")?;
        }
        if let Some(report) = self.dry_run_report.filter(|&report| report != self.report) {
            write!(formatter, " after a dry run with {report:?}")?;
        }
        let movement = if self.has_moved { " and moved" } else { "" };
        write!(formatter, ": {:?}{movement}", self.report)
    }
}

#[test]
fn the_oracle_detects_wrong_histories() {
    let create_step = |[uetr, reference, batch_id, amount]: [u8; 4], report, has_moved| Step {
        submission: Submission {
            interface: Interface::Csv,
            uetr,
            reference,
            end_to_end_id: 0,
            instruction_id: 0,
            batch_id,
            sequence: 0,
            payer: 1,
            amount,
            date: 1,
        },
        report,
        has_moved,
        is_frozen: false,
        dry_run_report: None,
        day: None,
    };
    let create_paid_step = |fields| create_step(fields, Report::Settled, true);
    for report in [Report::Settled, Report::Withheld] {
        let history = [
            create_paid_step([0, 1, 0, 1]),
            create_step([1, 1, 0, 1], report, false),
        ];
        let violation = find_violation(&history, &create_paid_step([1, 0, 0, 2]));
        assert_eq!(violation, Some("paid twice"));
    }
    let history = [create_paid_step([0, 0, 1, 1])];
    for (fields, report, expected) in [
        ([0, 0, 1, 1], Report::Rejected, "rejected, but paid"),
        (
            [0, 1, 0, 1],
            Report::Settled,
            "settled on another payment's receipt",
        ),
    ] {
        let violation = find_violation(&history, &create_step(fields, report, false));
        assert_eq!(violation, Some(expected));
    }
}
