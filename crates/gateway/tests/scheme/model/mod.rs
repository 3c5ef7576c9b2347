//! The model test of the scheme: random histories on the real ledger, with real encryption, verified feed pages and the
//! gateway's own decisions. Three banks use equal ids, dates and amounts.
//!
//! A history begins under protocol version 2 or 3, moves a BIC between the banks, and activates version 4 at a random
//! step. Each step checks these invariants:
//!
//! | | Invariant | Module |
//! |---|---|---|
//! | 1 | An id moves money at most once while it is used, also across an activation | `payments`, `inquiries` |
//! | 2 | No final status contradicts the ledger or a later answer | `payments`, `inquiries` |
//! | 3 | A message about a payment affects and reports that payment, or nothing | `inquiries` |
//! | 4 | From version 4 on, the map of routing ids only grows | `administration` |
//! | 5 | Each read of a feed, stream or partition equals the filtered log, and an altered page is refused | `feeds`, `inbox` |
//! | 6 | Instances with the member's keys write identical messages for an entry | `deliveries` |
//! | 7 | The opening balance plus the entries of the feed is the closing balance | `feeds` |
//! | 8 | Execution, replay and restart yield equal roots | `administration` |
//! | 9 | No bank reads another pair's payloads, and a refused request claims nothing | `feeds`, `payments`, `inquiries` |
//!
//! A new feature adds its steps to [`STEPS`], their rare results to [`EXPECTED_EVENTS`], and a [`Defect`] that they detect.
//! `VATRENA_MODEL_SEEDS` sets the seeds, such as `1000..50000`.

mod administration;
mod deliveries;
mod feeds;
mod inbox;
mod inquiries;
mod payments;

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use vatrena_client::Keyring;
use vatrena_types::testing::parse_account;
use vatrena_types::{Digest, Directory, Outcome, SettlementReceipt};

use self::inquiries::{FollowUpIntent, Subject};
use self::payments::Intent;
use crate::banks::{Banks, create_genesis, get_account};
use crate::xml::*;

const SEED_COUNT: u64 = 300;
const STEP_COUNT: usize = 140;

/// The id windows in days, which the seeds take in turn.
const WINDOWS: [Option<u16>; 3] = [Some(1), Some(2), None];
/// The opening balances of each bank's accounts in minor units. The last one covers only a few payments.
const BALANCES: [u64; 3] = [100_000, 100_000, 2_000];

/// The error describes a violation.
type Check = Result<(), String>;
type Step = fn(&mut Run) -> Check;

/// Each step with its weight.
const STEPS: &[(u32, Step)] = &[
    (20, Run::send_transfer),
    (3, Run::lose_transfer),
    (6, Run::resend_transfer),
    (4, Run::send_plain_payment),
    (8, Run::send_answer),
    (14, Run::send_follow_up),
    (2, Run::send_forged_return),
    (16, Run::request_payment_status),
    (6, Run::request_follow_up_status),
    (6, Run::send_misquotation),
    (6, Run::change_directory),
    (6, Run::pass_midnight),
    (1, Run::toggle_suspension),
    (1, Run::toggle_blocks),
    (1, Run::rotate_account_keys),
    (1, Run::rotate_encryption_key),
    (2, Run::restart_processes),
    (3, |run| run.isolate_step(Run::read_feed)),
    (2, |run| run.isolate_step(Run::read_inbox)),
];

/// The keys of [`Run::counts`] that the histories must reach.
const EXPECTED_EVENTS: &[&str] = &[
    "answer ACSC",
    "answer RJCT AB05",
    "answer RJCT AC06",
    "denied PDNG",
    "directory adopted under version 4",
    "directory refused under version 4",
    "follow-up ACSC",
    "follow-up ACTC",
    "follow-up PDNG NARR",
    "follow-up RJCT ARDT",
    "follow-up RJCT TM01",
    "follow-up request ACSC",
    "inbox page from the cache",
    "inbox page from the log",
    "page refused",
    "payment ACSC",
    "payment PDNG",
    "payment PDNG AM05",
    "payment PDNG DT04",
    "payment RJCT AC06",
    "payment RJCT AM04",
    "payment RJCT AM05",
    "payment RJCT AM12",
    "request ACSC",
    "request PDNG NOOR",
    "request PDNG TM01",
    "request RJCT AB05",
    "selection beside an equal payment",
    "selection by a moved BIC",
];

/// A rule that is taken out, which the histories must detect.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Defect {
    ClaimsExpireEarly,
    QuotationIgnored,
    ReuseUnmarked,
    FormerIdsIgnored,
    DirectoryUnchecked,
    DocumentForwardedUnchanged,
    RoundTripUnchecked,
    OldKeyLost,
    PageUnverified,
    GapUnreported,
    RestartLosesLastBlock,
}

struct Run {
    banks: Banks,
    random: ChaCha8Rng,
    defect: Option<Defect>,
    /// `u16::MAX` without a window.
    window_days: u16,
    /// The payments that have settled, were reserved or have reused an id.
    intents: Vec<Intent>,
    /// Every payment that a hub may ask about.
    subjects: Vec<Subject>,
    follow_ups: Vec<FollowUpIntent>,
    /// Each directory that has been in force under protocol version 4.
    permanent_directories: Vec<Directory>,
    /// The first final status of each message, by its bank and its text.
    final_statuses: BTreeMap<(usize, String), String>,
    /// The messages that each bank has got for an entry of the log with signed agents.
    deliveries: Vec<(usize, SettlementReceipt, Vec<String>)>,
    /// How often each event has occurred, such as a status for a kind of message.
    counts: BTreeMap<String, u64>,
}

macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(format!($($message)*));
        }
    };
}

use require;

/// Lists the accounts from which the commands of `bank` pay. The first is its settlement account.
fn list_payers(bank: usize) -> [String; 3] {
    [
        get_account(bank).to_string(),
        format!("customer-{bank}"),
        format!("{bank}-{}", UETR.replace('-', "")),
    ]
}

fn is_accepted(status: &str) -> bool {
    matches!(status, "ACSC" | "ACTC")
}

fn is_final(status: &str) -> bool {
    is_accepted(status) || status.starts_with("RJCT")
}

impl Run {
    fn new(seed: u64, defect: Option<Defect>) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let window_days = WINDOWS[seed as usize % WINDOWS.len()];
        let mut genesis = create_genesis(window_days);
        // Release 0.6.0 has launched such a network, under protocol version 2.
        genesis.version -= u32::from(random.random_bool(0.25));
        let keyrings = Vec::from_iter(genesis.validators.iter_mut().map(|validator| {
            let mut keyring = Keyring::default();
            let key = keyring.add_key(validator.name, random.random(), random.random());
            validator.encryption_key = Some(key);
            Arc::new(keyring)
        }));
        let mut banks = Banks {
            keyrings,
            sends_reuse_markers: defect != Some(Defect::ReuseUnmarked),
            expires_claims_early: defect == Some(Defect::ClaimsExpireEarly),
            ..Banks::from_genesis(genesis)
        };
        for (bank, balance) in BALANCES.into_iter().enumerate() {
            for account in list_payers(bank) {
                banks.open_account(bank, parse_account(&account), balance);
            }
        }
        Self {
            banks,
            random,
            defect,
            window_days: window_days.unwrap_or(u16::MAX),
            intents: Vec::new(),
            subjects: Vec::new(),
            follow_ups: Vec::new(),
            permanent_directories: Vec::new(),
            final_statuses: BTreeMap::new(),
            deliveries: Vec::new(),
            counts: BTreeMap::new(),
        }
    }

    fn run_history(&mut self) -> Check {
        if !self.banks.network.genesis.get_rules().has_version_3() {
            self.move_bic_before_version_3()?;
        }
        let activation_index = self.random.random_range(0..STEP_COUNT * 3 / 4);
        for index in 0..STEP_COUNT {
            if index == activation_index {
                self.activate_version_4()?;
            }
            let step = STEPS.choose_weighted(&mut self.random, |step| step.0);
            let log_length = self.banks.log.len();
            step.unwrap().1(self)?;
            self.check_new_entries(log_length)?;
        }
        self.check_balances()?;
        self.restart_processes()
    }

    /// The encryption makes the partition and the `MsgId` of an entry random, so `step`, which depends on those, must
    /// not decide the later steps of a seed.
    fn isolate_step(&mut self, step: Step) -> Check {
        let own_random = ChaCha8Rng::from_rng(&mut self.random);
        let random = std::mem::replace(&mut self.random, own_random);
        let result = step(self);
        self.random = random;
        result
    }

    fn has_window(&self) -> bool {
        self.window_days != u16::MAX
    }

    fn choose_bank(&mut self) -> usize {
        self.random.random_range(0..BICS.len())
    }

    fn choose_text(&mut self, texts: &[&str]) -> String {
        (*texts.choose(&mut self.random).unwrap()).to_owned()
    }

    /// Makes today the date of `CreDtTm` in `xml`.
    fn set_creation_date(&self, xml: &str) -> String {
        xml.replace(
            &format!("{TODAY}T"),
            &format!("{}T", self.banks.get_today()),
        )
    }

    /// Returns the outcome of the transaction, or that of its resolution.
    fn find_outcome(&self, transaction_id: Option<Digest>) -> Option<Outcome> {
        let mut receipts = self.banks.log.iter();
        let receipt =
            receipts.rfind(|receipt| Some(receipt.transaction.get_id()) == transaction_id);
        receipt.map(|receipt| receipt.proof.outcome)
    }

    fn count_event(&mut self, name: impl Into<String>) {
        *self.counts.entry(name.into()).or_default() += 1;
    }

    fn count_status(&mut self, kind: &str, status: &str) {
        self.count_event(format!("{kind} {status}"));
    }

    /// Requires that `xml` from `bank` never gets both an acceptance and a rejection.
    fn record_status(&mut self, bank: usize, xml: &str, status: &str) -> Check {
        if is_final(status) {
            let first =
                (self.final_statuses.entry((bank, xml.to_owned()))).or_insert(status.to_owned());
            require!(
                is_accepted(first) == is_accepted(status),
                "invariant 2: {xml} was {first}, and is {status}"
            );
        }
        Ok(())
    }
}

/// Returns [`Run::counts`].
fn run_seed(seed: u64, defect: Option<Defect>) -> Result<BTreeMap<String, u64>, String> {
    let mut run = Run::new(seed, defect);
    run.run_history().map_err(|error| {
        let (today, log) = (run.banks.get_today(), run.banks.format_log());
        let rules = run.banks.network.genesis.get_rules();
        format!("{error}; on {today}, under {rules:?}, with this log:\n{log}")
    })?;
    Ok(run.counts)
}

/// A client needs a runtime, although no call of the model waits.
#[tokio::test]
async fn random_histories_keep_every_invariant() {
    let seeds = std::env::var("VATRENA_MODEL_SEEDS").map_or(0..SEED_COUNT, |text| {
        let (start, end) = text.split_once("..").expect("the seeds are START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let (mut counts, mut errors) = (BTreeMap::<_, u64>::new(), Vec::new());
    for seed in seeds.clone() {
        match run_seed(seed, None) {
            Ok(seed_counts) => (seed_counts.into_iter())
                .for_each(|(name, count)| *counts.entry(name).or_default() += count),
            Err(error) => errors.push(format!("seed {seed}: {error}")),
        }
    }
    println!("{counts:#?}");
    assert!(errors.is_empty(), "{}", errors.join("\n"));
    let min_count = (seeds.end - seeds.start) / 20;
    for &name in EXPECTED_EVENTS {
        assert!(counts.get(name) > Some(&min_count), "{name} is rare");
    }
}

#[tokio::test]
async fn each_defect_violates_its_invariant() {
    for (defect, expected_error) in [
        (Defect::ClaimsExpireEarly, "invariant 1"),
        (Defect::QuotationIgnored, "invariant 3"),
        (Defect::ReuseUnmarked, "invariant 3"),
        (Defect::FormerIdsIgnored, "invariant 3"),
        (Defect::DirectoryUnchecked, "invariant 4"),
        (Defect::PageUnverified, "invariant 5"),
        (Defect::GapUnreported, "invariant 5"),
        (Defect::OldKeyLost, "invariant 6"),
        (Defect::RestartLosesLastBlock, "invariant 8"),
        (Defect::DocumentForwardedUnchanged, "a forged field"),
        (Defect::RoundTripUnchecked, "does not select its payment"),
    ] {
        let is_detected =
            |seed| run_seed(seed, Some(defect)).is_err_and(|error| error.contains(expected_error));
        let seed = (0..SEED_COUNT).find(|&seed| is_detected(seed));
        println!("{defect:?} fails at seed {seed:?}");
        assert!(seed.is_some(), "{defect:?} is not detected");
    }
}
