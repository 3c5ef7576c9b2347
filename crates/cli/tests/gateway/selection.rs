//! Three banks send payments that are equal in every field, and each message about one affects and reports that
//! payment, or nothing. A BIC moves after the first third, and protocol version 4 begins after the second.
//!
//! `VATRENA_SELECTION_PAYMENTS` sets the number of payments.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use vatrena_gateway::hub_client::find_element_text;

use self::xml::*;
use crate::harness::Devnet;
use crate::harness::changes::{prepare_change, submit_change};
use crate::hub::Hub;

#[allow(dead_code)]
#[path = "../../../gateway/tests/scheme/xml.rs"]
mod xml;

const DEFAULT_PAYMENT_COUNT: usize = 900;
/// The ids of one round. Each bank sends at most this many transactions in a message.
const ROUND_ID_COUNT: usize = 100;
const RESEND_DELAY: Duration = Duration::from_millis(200);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fate {
    Settled,
    /// It never reaches a gateway.
    Lost,
    Invalid,
    Accepted,
    Declined,
}

impl Fate {
    fn get_final_status(self) -> Option<&'static str> {
        match self {
            Self::Settled | Self::Accepted => Some("ACSC"),
            Self::Invalid | Self::Declined => Some("RJCT"),
            Self::Lost => None,
        }
    }

    fn is_instant(self) -> bool {
        matches!(self, Self::Accepted | Self::Declined)
    }
}

#[derive(Debug)]
struct Subject {
    debtor: usize,
    creditor: usize,
    fields: Fields,
    fate: Fate,
}

/// A transaction about a subject, as a whole message of the bank at the index.
type Message<'a> = (usize, &'a Subject, String);

struct Scheme {
    hubs: Vec<Hub>,
    random: SmallRng,
    moved_bic_owner: usize,
    /// How often each kind of message has got each status.
    counts: BTreeMap<String, usize>,
}

/// Posts the transactions named `element` of `messages` as one message, and returns their statuses.
async fn post_transactions(hub: &Hub, element: &str, messages: &[&str]) -> Vec<String> {
    let Some(first) = messages.first() else {
        return Vec::new();
    };
    let get_transaction = |xml: &&str| format_element(element, find_text(xml, element));
    let xml = (first.replace(
        &get_transaction(first),
        &String::from_iter(messages.iter().map(get_transaction)),
    ))
    .replace("<NbOfTxs>1<", &format!("<NbOfTxs>{}<", messages.len()))
    .replace(
        &format!("{TODAY}T08:00:00Z"),
        &format!("{:.0}", jiff::Timestamp::now()),
    );
    loop {
        match (hub
            .client
            .send_request("/v1/messages", Some(xml.clone()))
            .await)
            .unwrap()
        {
            (200, report) => {
                let statuses = report.split("<TxInfAndSts>").skip(1);
                return statuses
                    .map(|text| find_text(text, "TxSts").to_owned())
                    .collect();
            }
            (429 | 503, _) => tokio::time::sleep(RESEND_DELAY).await,
            answer => panic!("{answer:?}"),
        }
    }
}

/// Returns the status of each of `messages`, in their order.
async fn post_messages(hubs: &[Hub], element: &str, messages: &[Message<'_>]) -> Vec<String> {
    let post_own_messages = async |(bank, hub)| {
        let own = messages.iter().filter(|message| message.0 == bank);
        let texts = Vec::from_iter(own.map(|message| message.2.as_str()));
        post_transactions(hub, element, &texts).await.into_iter()
    };
    let mut statuses = join_all(hubs.iter().enumerate().map(post_own_messages)).await;
    Vec::from_iter(
        messages
            .iter()
            .map(|message| statuses[message.0].next().unwrap()),
    )
}

impl Scheme {
    fn create_subjects(&mut self, number: usize, date: &str) -> [Subject; 3] {
        let shared_creditor = self.random.random_range(0..BICS.len());
        [0, 1, 2].map(|debtor| {
            use Fate::*;
            let creditor = (shared_creditor + usize::from(debtor == shared_creditor)) % BICS.len();
            let has_moved_bic = debtor == self.moved_bic_owner && self.random.random();
            let fields = Fields {
                uetr: match number % 3 {
                    0 => format!("{}{number:012x}", &UETR[..24]),
                    _ => String::new(),
                },
                date: date.into(),
                debtor_agent: if has_moved_bic {
                    MOVED_BIC
                } else {
                    BICS[debtor]
                }
                .into(),
                creditor_agent: BICS[creditor].into(),
                ..Fields::create_payment(&format!("T{number}"))
            };
            let fates = [Settled, Settled, Settled, Lost, Invalid, Accepted, Declined];
            let fate = *fates.choose(&mut self.random).unwrap();
            Subject {
                debtor,
                creditor,
                fields,
                fate,
            }
        })
    }

    /// Returns a random subset of the fields of `subject`, and the `InstdAgt` of a message from `bank`.
    fn choose_quotation(&mut self, bank: usize, subject: &Subject) -> (Fields, &'static str) {
        let mut fields = subject.fields.clone();
        for (index, field) in fields.list_fields().into_iter().enumerate() {
            if index != 2 && self.random.random_bool(0.25) {
                field.clear();
            }
        }
        let other_bic = BICS[subject.debtor + subject.creditor - bank];
        (fields, if self.random.random() { other_bic } else { "" })
    }

    fn count_status(&mut self, kind: &str, status: &str) {
        *self.counts.entry(format!("{kind} {status}")).or_default() += 1;
    }

    /// Sends the payments, and answers each instant one until it has a final status.
    async fn send_payments(&mut self, subjects: &[Subject]) {
        let subjects = subjects.iter().filter(|subject| subject.fate != Fate::Lost);
        let payments = Vec::from_iter(subjects.clone().map(|subject| {
            let xml = match subject.fate {
                Fate::Accepted | Fate::Declined => subject.fields.format_instant_transfer(),
                Fate::Invalid => subject
                    .fields
                    .format_transfer()
                    .replace(">5.00<", ">5.001<"),
                _ => subject.fields.format_transfer(),
            };
            (subject.debtor, subject, xml)
        }));
        let hubs = self.hubs.clone();
        let open_subjects = subjects
            .filter(|subject| subject.fate.is_instant())
            .collect();
        let (statuses, ()) = tokio::join!(
            post_messages(&hubs, "CdtTrfTxInf", &payments),
            self.send_answers(open_subjects)
        );
        for ((_, subject, _), status) in payments.iter().zip(statuses) {
            assert_eq!(
                Some(&*status),
                subject.fate.get_final_status(),
                "{subject:?}"
            );
            self.count_status("pacs.008", &status);
        }
    }

    /// An answer may overtake its payment, while an equal one of another bank is open.
    async fn send_answers(&mut self, mut subjects: Vec<&Subject>) {
        while !subjects.is_empty() {
            let answers = Vec::from_iter(subjects.drain(..).map(|subject| {
                let (fields, receiver) = self.choose_quotation(subject.creditor, subject);
                let xml = match subject.fate {
                    Fate::Accepted => fields.format_answer(receiver),
                    _ => fields.format_answer(receiver).replace(">ACCP<", ">RJCT<"),
                };
                (subject.creditor, subject, xml)
            }));
            let statuses = post_messages(&self.hubs, "TxInfAndSts", &answers).await;
            for ((_, subject, xml), status) in answers.into_iter().zip(statuses) {
                self.count_status("pacs.002", &status);
                match &*status {
                    "PDNG" => subjects.push(subject),
                    status => assert_eq!(Some(status), subject.fate.get_final_status(), "{xml}"),
                }
            }
        }
    }

    async fn request_statuses(&mut self, subjects: &[Subject]) {
        let mut requests = Vec::new();
        for subject in subjects {
            let bank = *[subject.debtor, subject.creditor]
                .choose(&mut self.random)
                .unwrap();
            let (fields, receiver) = self.choose_quotation(bank, subject);
            // By the manual, such a request is about the bank's own payment.
            let means_own_payment = fields.debtor_agent.is_empty()
                && fields.creditor_agent.is_empty()
                && (receiver.is_empty() || !fields.uetr.is_empty());
            if bank == subject.debtor || !means_own_payment {
                requests.push((bank, subject, fields.format_status_request(receiver)));
            }
        }
        let statuses = post_messages(&self.hubs, "TxInf", &requests).await;
        for ((bank, subject, xml), status) in requests.iter().zip(statuses) {
            assert!(
                status == "PDNG" || Some(&*status) == subject.fate.get_final_status(),
                "{xml} from bank {bank} is {status}, and means {subject:?}"
            );
            self.count_status("pacs.028", &status);
        }
    }

    /// Returns half of the settled payments, and requires that each return reaches the bank that its id names.
    async fn send_returns(&mut self, subjects: &[Subject]) {
        let format_id =
            |subject: &Subject| format!("{}-{}", subject.debtor, subject.fields.transaction_id);
        let mut returns = Vec::new();
        for subject in subjects {
            if subject.fate.get_final_status() == Some("ACSC") && self.random.random() {
                let (fields, receiver) = self.choose_quotation(subject.creditor, subject);
                let xml = fields.format_return(&format_id(subject), receiver);
                returns.push((subject.creditor, subject, xml));
            }
        }
        let statuses = post_messages(&self.hubs, "TxInf", &returns).await;
        let (mut expected, mut delivered) = (Vec::new(), Vec::new());
        for ((_, subject, xml), status) in returns.iter().zip(statuses) {
            assert_ne!(status, "RJCT", "{xml}");
            expected.extend((status == "ACSC").then(|| (subject.debtor, format_id(subject))));
            self.count_status("pacs.004", &status);
        }
        for (bank, hub) in self.hubs.iter_mut().enumerate() {
            let messages = hub.read_all("").await;
            let ids = messages
                .iter()
                .filter_map(|message| find_element_text(&message.xml, "RtrId"));
            delivered.extend(ids.map(|id| (bank, id.to_owned())));
        }
        expected.sort();
        delivered.sort();
        assert_eq!(delivered, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_message_affects_and_reports_its_own_payment_or_nothing() {
    let payment_count = std::env::var("VATRENA_SELECTION_PAYMENTS")
        .map_or(DEFAULT_PAYMENT_COUNT, |text| text.parse().unwrap());
    let mut devnet = Devnet::start_with_movable_ids(3, "--id-retention-days 2 --delta-ms 200");
    let directory = devnet.get_directory().to_owned();
    let make_change = |options| {
        let members = ["member-0", "member-1"].map(|member| (member, "client.toml".to_owned()));
        submit_change(&directory, &prepare_change(&directory, options, &members));
    };
    make_change("--set instant_timeout_ms=600000");
    let add_moved_bic = |text: &str, bank: usize| {
        let bic = format!("\"{}\"", BICS[bank]);
        (text.replace(&format!(", \"{MOVED_BIC}\""), ""))
            .replace(&bic, &format!("{bic}, \"{MOVED_BIC}\""))
    };
    devnet.replace_directory(|text| add_moved_bic(text, 0));
    devnet.restart_with_options("--previous-protocol --gateways");
    let mut scheme = Scheme {
        hubs: join_all((0..BICS.len()).map(|bank| Hub::open_connection(&devnet, bank))).await,
        random: SmallRng::seed_from_u64(1),
        moved_bic_owner: 0,
        counts: BTreeMap::new(),
    };
    let (date, phase_round_count) = (
        devnet.get_today().to_string(),
        payment_count.div_ceil(3 * BICS.len() * ROUND_ID_COUNT),
    );
    let mut earlier_subjects = Vec::new();
    for round_index in 0..3 * phase_round_count {
        if round_index == phase_round_count {
            devnet.replace_directory(|text| add_moved_bic(text, 2));
            scheme.moved_bic_owner = 2;
        } else if round_index == 2 * phase_round_count {
            make_change("--protocol-version 4");
        }
        let numbers = (0..ROUND_ID_COUNT).map(|index| round_index * ROUND_ID_COUNT + index);
        let subjects =
            Vec::from_iter(numbers.flat_map(|number| scheme.create_subjects(number, &date)));
        scheme.send_payments(&subjects).await;
        scheme.request_statuses(&subjects).await;
        earlier_subjects.push(subjects);
    }
    // The returns follow the move, so some quote a BIC that another bank has now.
    for subjects in earlier_subjects {
        scheme.send_returns(&subjects).await;
    }
    println!("{:#?}", scheme.counts);
    for name in ["pacs.002", "pacs.004", "pacs.028"] {
        for status in ["ACSC", "PDNG"] {
            assert!(
                scheme.counts[&format!("{name} {status}")] > payment_count / 100,
                "{name} {status}"
            );
        }
    }
}
