//! An exhaustive search over small worlds, in which the first bank sends a message about one of two transactions.
//!
//! The transactions have different senders, and equal ids, amounts, dates and accounts. Each message quotes a subset
//! of the fields of one of them, so the oracle needs no rule of the gateway: a result must be pending, or true of
//! that transaction. The other one has every state, so this holds for each transaction that a message can mean.

use std::collections::HashMap;
use std::future::ready;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use vatrena_payment_file::MessageType;
use vatrena_payments::{Finding, Inquiry, StoredPayment};
use vatrena_types::{Claim, FormerRoutingIds, Outcome};

use super::banks::{Banks, format_status};
use super::xml::*;

/// The bank that sends the messages.
const OWN_BANK: usize = 0;
/// The owners of [`MOVED_BIC`] before and after a change of the directory. The other two banks are symmetric.
const HISTORIES: [[usize; 2]; 5] = [[0, 0], [1, 1], [0, 1], [1, 0], [1, 2]];

#[derive(Debug, Clone, Copy, PartialEq)]
enum State {
    Settled,
    Reserved,
    /// By the ledger. Only the sender can read it.
    Rejected,
    /// By the sender's gateway, so the ledger has no agents of it.
    Voided,
    Absent,
    /// It has settled, and each lookup of it fails.
    Unavailable,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Kind {
    Payment,
    Return,
}

/// The banks of a payment, and their agents in it.
#[derive(Debug, Clone, Copy, PartialEq)]
struct Route {
    debtor: (usize, &'static str),
    creditor: (usize, &'static str),
}

/// A payment on `route`, or its return.
struct Subject {
    route: Route,
    sender: usize,
    state: State,
    stored: Option<StoredPayment>,
}

impl Subject {
    fn is_readable(&self) -> bool {
        match self.state {
            State::Settled | State::Reserved => true,
            State::Rejected | State::Voided => self.sender == OWN_BANK,
            State::Absent | State::Unavailable => false,
        }
    }

    fn get_final_status(&self) -> Option<&'static str> {
        match self.state {
            State::Settled | State::Unavailable => Some("ACSC"),
            State::Rejected => Some("RJCT AM04"),
            State::Voided => Some("RJCT AM12"),
            State::Reserved | State::Absent => None,
        }
    }

    fn format_summary(&self) -> String {
        format!("{:?} from {} on {:?}", self.state, self.sender, self.route)
    }
}

/// A message about a payment on some route, or about its return.
struct Message {
    xml: String,
    inquiry: Inquiry,
    quotes_agent: bool,
    /// Whether it has all fields, and names the banks as the manual advises.
    is_complete: bool,
}

fn create_fields(route: Route) -> Fields {
    Fields {
        uetr: UETR.into(),
        debtor_agent: route.debtor.1.into(),
        creditor_agent: route.creditor.1.into(),
        ..Fields::create_payment("T1")
    }
}

/// Lists the routes of the own bank's payments while `owner` has [`MOVED_BIC`].
fn list_routes(owner: usize) -> Vec<Route> {
    let agents = Vec::from_iter(BICS.into_iter().enumerate().chain([(owner, MOVED_BIC)]));
    let create_routes = |&debtor| {
        agents
            .iter()
            .map(move |&creditor| Route { debtor, creditor })
    };
    (agents.iter().flat_map(create_routes))
        .filter(|route| route.debtor.0 == OWN_BANK || route.creditor.0 == OWN_BANK)
        .collect()
}

/// Sends the transaction while `owner` has [`MOVED_BIC`].
fn create_subject(kind: Kind, route: Route, owner: usize, state: State) -> Subject {
    let (mut banks, fields) = (Banks::new(), create_fields(route));
    banks.move_bic(owner);
    let (sender, xml) = match kind {
        Kind::Payment if state == State::Reserved => {
            (route.debtor.0, fields.format_instant_transfer())
        }
        Kind::Payment => (route.debtor.0, fields.format_transfer()),
        Kind::Return => {
            banks.post_message(route.debtor.0, &fields.format_transfer());
            let xml = fields.format_return("R1", BICS[route.debtor.0]);
            (route.creditor.0, xml)
        }
    };
    let xml = match (state, kind) {
        (State::Voided, Kind::Payment) => xml.replace(">5.00<", ">5.001<"),
        (State::Voided, Kind::Return) => xml.replace(">1.00<", ">1.001<"),
        _ => xml,
    };
    let status = banks.post_message(sender, &xml);
    let expected_status = match state {
        State::Voided => "RJCT AM12",
        State::Reserved => "PDNG",
        _ => "ACSC",
    };
    assert_eq!(status, expected_status, "{xml}");
    let transaction = banks.log.pop().unwrap().transaction;
    let outcome = match state {
        State::Reserved => Outcome::Reserved,
        State::Rejected => Outcome::InsufficientFunds,
        State::Voided => Outcome::Voided,
        _ => Outcome::Settled,
    };
    let claim = transaction.get_claims().next().unwrap();
    banks.append_receipt(transaction, outcome);
    Subject {
        route,
        sender,
        state,
        stored: banks
            .find_payment(&claim)
            .filter(|_| state != State::Absent),
    }
}

fn list_subjects(kind: Kind, history: [usize; 2]) -> Vec<Subject> {
    use State::*;
    let mut subjects = Vec::<Subject>::new();
    for owner in history {
        for route in list_routes(owner) {
            if subjects.iter().all(|subject| subject.route != route) {
                let states = [Settled, Reserved, Rejected, Voided, Absent, Unavailable].into_iter();
                let states = states.filter(|&state| kind == Kind::Payment || state != Reserved);
                subjects.extend(states.map(|state| create_subject(kind, route, owner, state)));
            }
        }
    }
    subjects
}

/// Lists the quotations of `fields` with each subset of these groups: the `TxId`, the UETR, the amount and the date,
/// the `EndToEndId` and the accounts, `DbtrAgt`, and `CdtrAgt`. The last one is `fields`.
fn list_quotations(fields: &Fields) -> impl Iterator<Item = Fields> {
    const GROUPS: [&[usize]; 6] = [&[2], &[3], &[4, 5], &[1, 6, 9], &[7], &[8]];
    let create_quotation = move |mask: usize| {
        let mut quotation = fields.clone();
        for (bit, indices) in GROUPS.into_iter().enumerate() {
            for &index in indices.iter().filter(|_| mask >> bit & 1 == 0) {
                quotation.list_fields()[index].clear();
            }
        }
        quotation
    };
    (0..1 << GROUPS.len())
        .map(create_quotation)
        .filter(|quotation| !quotation.transaction_id.is_empty() || !quotation.uetr.is_empty())
}

/// Lists the messages that the gateway accepts. `history` is an element of [`HISTORIES`].
fn list_messages(
    banks: &Banks,
    (message_type, kind): (MessageType, Kind),
    route: Route,
    history: [usize; 2],
) -> Vec<Message> {
    let other_bank = route.debtor.0 + route.creditor.0 - OWN_BANK;
    let mut receivers = vec!["", BICS[other_bank]];
    receivers.extend(history.contains(&other_bank).then_some(MOVED_BIC));
    let fields = match kind {
        Kind::Payment => create_fields(route),
        Kind::Return => Fields {
            transaction_id: "R1".into(),
            amount: "1.00".into(),
            ..create_fields(route)
        },
    };
    let mut messages = Vec::new();
    for quotation in list_quotations(&fields) {
        // Only its own id names a return.
        if kind == Kind::Return && quotation.transaction_id.is_empty() {
            continue;
        }
        for &receiver in &receivers {
            let xml = match (message_type, kind) {
                (MessageType::StatusRequest, Kind::Payment) => {
                    quotation.format_status_request(receiver)
                }
                (MessageType::StatusRequest, Kind::Return) => {
                    quotation.format_return_status_request(receiver)
                }
                (MessageType::Return, _) => quotation.format_return("F1", receiver),
                (MessageType::StatusReport, _) => quotation.format_acceptance().replace(
                    "</TxSts>",
                    &format!("</TxSts>{}", format_agent("InstdAgt", receiver)),
                ),
                _ if receiver.is_empty() => continue,
                (MessageType::Recall, _) => {
                    quotation.format_recall("F1", [BICS[OWN_BANK], receiver])
                }
                _ => quotation.format_refusal("F1", [BICS[OWN_BANK], receiver]),
            };
            let sender = format_agent("InstgAgt", BICS[OWN_BANK]);
            let xml = xml.replace("<InstdAgt>", &format!("{sender}<InstdAgt>"));
            let name = format!("member-{}", route.debtor.0);
            let named_xml = xml.replace(
                &format_agent("DbtrAgt", route.debtor.1),
                &format_element("DbtrAgt/FinInstnId/Nm", &name),
            );
            let is_complete = quotation == fields && receiver == BICS[other_bank];
            // Within the bank, `InstdAgt` does not identify the sender. A member name does so only for a payment.
            let sender_id = if kind == Kind::Payment {
                route.debtor.1
            } else {
                route.creditor.1
            };
            let is_ambiguous = other_bank == OWN_BANK && sender_id == MOVED_BIC;
            let mut variants = vec![(xml, is_complete && !is_ambiguous)];
            if named_xml != variants[0].0 {
                variants.push((
                    named_xml,
                    is_complete && (!is_ambiguous || kind == Kind::Payment),
                ));
            }
            for (xml, is_complete) in variants {
                match banks.parse_inquiry(OWN_BANK, &xml) {
                    Ok((_, inquiry)) => messages.push(Message {
                        xml,
                        inquiry,
                        quotes_agent: !quotation.debtor_agent.is_empty()
                            || !quotation.creditor_agent.is_empty(),
                        is_complete,
                    }),
                    Err(error) => assert!(!is_complete, "{error:#} for {xml}"),
                }
            }
        }
    }
    messages
}

/// Returns `None` if a lookup has failed. As at a node, only the own bank's ids can be proven absent.
fn select_payment(
    banks: &Banks,
    world: [&Subject; 2],
    inquiry: &Inquiry,
) -> Option<Finding<StoredPayment>> {
    let look_up_claim = |claim: Claim| {
        let holder = world.into_iter().find_map(|subject| {
            let stored = subject.stored.as_ref()?;
            (stored.receipt.transaction.has_claim(&claim)).then_some((subject, stored))
        });
        ready(match (holder, claim) {
            (Some((subject, _)), _) if subject.state == State::Unavailable => Err(()),
            (Some((subject, stored)), _) if subject.is_readable() => {
                Ok(Finding::Found(StoredPayment {
                    receipt: stored.receipt.clone(),
                    decision: stored.decision.clone(),
                }))
            }
            (_, Claim::Payment { member, .. } | Claim::Namespaced { member, .. })
                if usize::from(member) == OWN_BANK =>
            {
                Ok(Finding::Absent)
            }
            _ => Ok(Finding::Foreign),
        })
    };
    let selection = pin!(
        banks
            .create_agent(OWN_BANK)
            .select_payment(inquiry, look_up_claim)
    );
    match selection.poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => result.ok(),
        Poll::Pending => unreachable!("no lookup waits"),
    }
}

/// Returns whether the own bank's hub can send a message of this type about `subject`. It knows another bank's
/// payment only from its delivery, but a customer may ask for the status of any.
fn can_refer_to(message_type: MessageType, subject: &Subject) -> bool {
    let is_incoming = subject.route.creditor.0 == OWN_BANK;
    match message_type {
        MessageType::StatusRequest => true,
        MessageType::Recall => subject.sender == OWN_BANK,
        MessageType::StatusReport => is_incoming && subject.state == State::Reserved,
        _ => is_incoming && matches!(subject.state, State::Settled | State::Unavailable),
    }
}

/// Checks the result of `message`, which is about `world[0]`.
fn check_message(
    banks: &Banks,
    message_type: MessageType,
    world: [&Subject; 2],
    message: &Message,
) -> Result<(), &'static str> {
    let [subject, other] = world;
    let needs_result =
        message.is_complete && subject.is_readable() && other.state != State::Unavailable;
    let Some(finding) = select_payment(banks, world, &message.inquiry) else {
        return Ok(());
    };
    let is_selected = matches!((&finding, &subject.stored), (Finding::Found(found), Some(stored))
        if found.receipt.transaction == stored.receipt.transaction);
    if needs_result && !is_selected {
        return Err("a complete quotation does not select its transaction");
    }
    if message_type == MessageType::StatusRequest {
        let status = banks
            .create_agent(OWN_BANK)
            .report_finding(&message.inquiry, finding)
            .1;
        return match status.get_code() {
            "PDNG" if !is_selected || subject.get_final_status().is_none() => Ok(()),
            _ if Some(&*format_status(&status)) == subject.get_final_status() => Ok(()),
            _ => Err("a status is false"),
        };
    }
    let is_rejected = match finding {
        Finding::Found(_) if !is_selected => return Err("another transaction is selected"),
        Finding::Found(_) | Finding::Foreign => false,
        Finding::Absent => true,
        Finding::Mismatch(mismatch) => mismatch.is_proven,
    };
    // An answer is never rejected.
    match is_rejected
        && message_type != MessageType::StatusReport
        && subject.get_final_status() == Some("ACSC")
    {
        true => Err("a follow-up of a settled payment is rejected"),
        false => Ok(()),
    }
}

/// Panics with the number of violations of each kind, and its first example.
fn search_worlds(message_type: MessageType, kind: Kind, records_moves: bool) {
    let (mut violations, mut case_count) = (HashMap::<_, (u64, String)>::new(), 0);
    for history in HISTORIES {
        let mut banks = Banks::new();
        banks.move_bic(history[0]);
        banks.former_ids = FormerRoutingIds::default();
        banks.move_bic(history[1]);
        if !records_moves {
            banks.former_ids = FormerRoutingIds::default();
        }
        let subjects = list_subjects(kind, history);
        for route_subjects in subjects.chunk_by(|first, second| first.route == second.route) {
            let route_subjects = Vec::from_iter(
                route_subjects
                    .iter()
                    .filter(|subject| can_refer_to(message_type, subject)),
            );
            let Some(&&Subject { route, sender, .. }) = route_subjects.first() else {
                continue;
            };
            let mut messages = list_messages(&banks, (message_type, kind), route, history);
            // By the manual, a status request without agents is about the bank's own transaction.
            messages.retain(|message| {
                message.quotes_agent
                    || sender == OWN_BANK
                    || message_type != MessageType::StatusRequest
            });
            for subject in route_subjects {
                for other in subjects.iter().filter(|other| other.sender != sender) {
                    for message in &messages {
                        case_count += 1;
                        if let Err(violation) =
                            check_message(&banks, message_type, [subject, other], message)
                        {
                            let format_example = || {
                                let (subject, other) =
                                    (subject.format_summary(), other.format_summary());
                                format!(
                                    "owners {history:?}, about {subject}, beside {other}: {}",
                                    message.xml.split_once("</CreDtTm>").unwrap().1
                                )
                            };
                            violations
                                .entry(violation)
                                .or_insert_with(|| (0, format_example()))
                                .0 += 1;
                        }
                    }
                }
            }
        }
    }
    println!("{case_count} cases");
    assert!(
        case_count > 10_000 && violations.is_empty(),
        "{violations:#?} in {case_count} cases"
    );
}

#[test]
fn each_status_is_true_of_every_payment_that_its_request_can_mean() {
    search_worlds(MessageType::StatusRequest, Kind::Payment, true);
}

#[test]
fn each_status_is_true_of_every_return_that_its_request_can_mean() {
    search_worlds(MessageType::StatusRequest, Kind::Return, true);
}

#[test]
fn an_answer_selects_only_the_payment_that_it_means() {
    search_worlds(MessageType::StatusReport, Kind::Payment, true);
}

#[test]
fn a_return_selects_only_the_payment_that_it_means() {
    search_worlds(MessageType::Return, Kind::Payment, true);
}

#[test]
fn a_recall_selects_only_the_payment_that_it_means() {
    search_worlds(MessageType::Recall, Kind::Payment, true);
}

#[test]
fn a_refusal_selects_only_the_payment_that_it_means() {
    search_worlds(MessageType::RecallRefusal, Kind::Payment, true);
}

/// A known issue: before protocol version 3, the ledger records no former owners.
#[test]
#[should_panic(expected = "another transaction is selected")]
fn a_return_selects_only_its_payment_after_an_unrecorded_move() {
    search_worlds(MessageType::Return, Kind::Payment, false);
}

/// The same known issue.
#[test]
#[should_panic(expected = "a status is false")]
fn each_status_is_true_after_an_unrecorded_move() {
    search_worlds(MessageType::StatusRequest, Kind::Payment, false);
}
