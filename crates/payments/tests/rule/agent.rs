//! What the creditor's bank gets of a pacs.008, from an honest and from a lying debtor's bank.

use vatrena_payment_file::{Action, MessageType, ReadOptions, Request, validate_message};
use vatrena_payments::{
    Agent, Attempt, Delivery, FileOptions, Finding, Inquiry, Payer, Payment, PaymentKind,
    Rejection, Status, StatusContext, Transfer, Withholding,
};
use vatrena_types::testing::{TestNetwork, derive_key, get_euro, parse_account};
use vatrena_types::{
    Day, Digest, Directory, Height, IdField, MemberProfile, Outcome, PaymentDetails,
    SettlementReceipt, ValidatorIndex,
};

use crate::network::create_receipt;

const NOW_MS: u64 = 1_800_000_000_000;
const HEADER: &str = "<GrpHdr><MsgId>M 1</MsgId><CreDtTm>2027-01-08T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><CtrlSum>12.50</CtrlSum>\
    <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>";
const TRANSACTION: &str = "<CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId><TxId>T1</TxId></PmtId>\
    <PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf><IntrBkSttlmAmt Ccy=\"EUR\">12.50</IntrBkSttlmAmt>\
    <IntrBkSttlmDt>2027-01-08</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr>\
    <Dbtr><Nm>Müller &amp; Söhne</Nm><PstlAdr><TwnNm>Köln</TwnNm></PstlAdr></Dbtr>\
    <DbtrAgt><FinInstnId><BICFI>BANKAAAAXXX</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>BANKBBBB</BICFI></FinInstnId></CdtrAgt>\
    <Cdtr></Cdtr><CdtrAcct><Id><Othr><Id>7</Id></Othr></Id></CdtrAcct><RmtInf><Ustrd> a </Ustrd><Ustrd>b</Ustrd></RmtInf></CdtTrfTxInf>";

struct Banks {
    network: TestNetwork,
    directory: Directory,
}

impl Banks {
    fn new() -> Self {
        let network = TestNetwork::with_payment_ids(3, None);
        let profiles = network
            .genesis
            .list_member_names()
            .into_iter()
            .zip(["BANKAAAA", "BANKBBBB", "BANKCCCC"]);
        let members = profiles.map(|(name, bic)| MemberProfile {
            routing_ids: vec![bic.parse().unwrap()],
            ..MemberProfile::new(name)
        });
        Self {
            directory: Directory {
                members: members.collect(),
            },
            network,
        }
    }

    fn create_agent(&self, index: u16) -> Agent<'_> {
        Agent {
            genesis: &self.network.genesis,
            directory: &self.directory,
            former_ids: Box::leak(Box::default()),
            member: ValidatorIndex(index),
            now_ms: NOW_MS,
        }
    }

    /// Returns the inquiry of a return of 1.00 of the payment T1.
    fn parse_return(&self) -> Inquiry {
        self.parse_return_with_reason("")
    }

    fn parse_return_with_reason(&self, reason: &str) -> Inquiry {
        let xml = "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09\"><PmtRtr><GrpHdr><MsgId>M</MsgId>\
            <CreDtTm>2027-01-09T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>\
            <TxInf><RtrId>R1</RtrId><OrgnlTxId>T1</OrgnlTxId><RtrdIntrBkSttlmAmt Ccy=\"EUR\">1.00</RtrdIntrBkSttlmAmt>\
            <InstdAgt><FinInstnId><BICFI>BANKAAAA</BICFI></FinInstnId></InstdAgt></TxInf></PmtRtr></Document>";
        let xml = xml.replace("</TxInf>", &format!("{reason}</TxInf>"));
        let Ok(Request::References(message)) = Request::parse(xml.into(), &ReadOptions::default())
        else {
            unreachable!("the message is a valid pacs.004");
        };
        let inquiries = self
            .create_agent(1)
            .create_inquiries(MessageType::Return, message.references);
        inquiries.unwrap().remove(0)
    }

    fn plan_payments(&self, version: &str, content: &str) -> anyhow::Result<Vec<Payment>> {
        let xml = format!(
            "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.{version}\"><FIToFICstmrCdtTrf>{content}</FIToFICstmrCdtTrf></Document>"
        );
        let options = ReadOptions {
            settles_between_agents: true,
            id_fields: Some(IdField::ALL.to_vec()),
            today: "2027-01-08".parse()?,
            ..ReadOptions::default()
        };
        let Request::Transfers(file) = Request::parse(xml.into(), &options)? else {
            unreachable!("the message is a pacs.008");
        };
        let payer = Payer {
            member: ValidatorIndex(0),
            currency: self
                .network
                .genesis
                .find_currency(get_euro())
                .unwrap()
                .clone(),
            used_sequences: Default::default(),
            key_error: None,
        };
        let account = parse_account("member-0.EUR");
        let payers = [(account, payer)].into_iter().collect();
        let plan = self.create_agent(0).plan_transfers(
            file,
            (&payers, account),
            FileOptions::default(),
        )?;
        Ok(plan
            .rows
            .into_iter()
            .inspect(|row| assert_eq!(row.refusals, []))
            .map(|row| row.payment)
            .collect())
    }

    fn create_payment(&self) -> Payment {
        self.plan_payments("08", &[HEADER, TRANSACTION].concat())
            .unwrap()
            .remove(0)
    }

    fn deliver_receipt(&self, receipt: &SettlementReceipt) -> Delivery {
        let delivery = self.create_agent(1).deliver_entry(receipt);
        for message in &delivery.messages {
            validate_message(message.message_type, &message.xml).unwrap();
        }
        assert_eq!(self.create_agent(2).deliver_entry(receipt).messages, []);
        delivery
    }

    fn deliver_payment(&self, payment: &Payment) -> String {
        let receipt = execute_payment(payment, Outcome::Reserved, true);
        self.deliver_receipt(&receipt).messages.remove(0).xml
    }
}

/// Stands in for the encryption, the ledger and the decryption.
fn execute_payment(payment: &Payment, outcome: Outcome, is_readable: bool) -> SettlementReceipt {
    let details = PaymentDetails {
        end_to_end_id: String::new(),
        debtor_name: String::new(),
        attributes: Vec::new(),
        sealed_payload: vec![1; 8 << 10],
        ..*payment.details.clone()
    };
    let attempt = Attempt {
        chain_id: Digest::ZERO,
        expires_at_ms: NOW_MS,
        nonce: [1; 16],
    };
    let transaction = payment
        .replace_payload(details)
        .sign_payment(attempt, &derive_key("payer"))
        .unwrap();
    if is_readable {
        transaction.attach_plaintext(payment.get_payload().to_plaintext());
    }
    create_receipt(transaction, outcome, Height(1), NOW_MS)
}

#[test]
fn each_transaction_is_forwarded_whole_with_its_own_totals() {
    let banks = Banks::new();
    let supplement = "<SplmtryData><Envlp><Note xmlns=\"urn:example\" kind=\"a&lt;b\"><Line>x</Line></Note></Envlp></SplmtryData>";
    let second = TRANSACTION.replace("T1", "T2");
    let header = HEADER.replace(">1<", ">2<").replace("12.50", "25");
    let payments = banks
        .plan_payments(
            "08",
            &[&header, TRANSACTION, "\n  ", &second, supplement].concat(),
        )
        .unwrap();
    assert_eq!(payments.len(), 2);
    for (payment, transaction) in payments.iter().zip([TRANSACTION, &second]) {
        let (_, header) = HEADER.split_once("M 1").unwrap();
        let receipt = execute_payment(payment, Outcome::Reserved, true);
        let message = banks.deliver_receipt(&receipt).messages.remove(0);
        let expected = format!("{header}{transaction}{supplement}</FIToFICstmrCdtTrf>");
        assert!(message.xml.contains(&expected) && !message.xml.contains("M 1"));
        assert_eq!(message.sender_message_id.as_deref(), Some("M 1"));
    }
}

#[test]
fn codes_and_ids_are_forwarded_as_the_gateway_reads_them() {
    let banks = Banks::new();
    let pad_values = |text: &str| {
        text.replace(">INST<", "> INST<")
            .replace(">T1<", ">T1\u{a0}<")
    };
    let mut payment = banks
        .plan_payments("08", &[HEADER, &pad_values(TRANSACTION)].concat())
        .unwrap()
        .remove(0);
    assert!(banks.deliver_payment(&payment).contains(TRANSACTION));
    payment.document = pad_values(&payment.document).into();
    assert!(banks.deliver_payment(&payment).contains(TRANSACTION));
}

#[test]
fn other_versions_are_converted_without_a_loss() {
    let banks = Banks::new();
    let older = TRANSACTION
        .replace("BICFI", "BIC")
        .replace("<TwnNm>", "<AdrTp>HOME</AdrTp><TwnNm>");
    let xml = banks.deliver_payment(
        &banks
            .plan_payments("02", &[HEADER, &older].concat())
            .unwrap()[0],
    );
    assert!(
        xml.contains(&TRANSACTION.replace("<TwnNm>", "<AdrTp><Cd>HOME</Cd></AdrTp><TwnNm>")),
        "{xml}"
    );

    let town = "K".repeat(36);
    let newer = TRANSACTION.replace(
        "<TwnNm>Köln",
        &format!("<CareOf>Anna</CareOf><TwnNm>{town}"),
    );
    let xml = banks.deliver_payment(
        &banks
            .plan_payments("13", &[HEADER, &newer].concat())
            .unwrap()[0],
    );
    for (name, text) in [("CareOf", "Anna"), ("TwnNm", &town)] {
        assert!(
            xml.contains(&format!(
                "Dbtr/PstlAdr/{name}</PlcAndNm><Envlp><{name}>{text}<"
            )),
            "{xml}"
        );
    }
    for (version, transaction) in [
        ("08", newer),
        ("13", TRANSACTION.replace("T1", &town)),
        ("08", TRANSACTION.replace("Köln", "&#1;")),
    ] {
        assert!(
            banks
                .plan_payments(version, &[HEADER, &transaction].concat())
                .is_err(),
            "{transaction}"
        );
    }
}

#[test]
fn a_payload_that_contradicts_the_ledger_is_never_forwarded() {
    let banks = Banks::new();
    let payment = banks.create_payment();
    let forgeries = [
        ("12.50</Intr", "1250</Intr"),
        ("EUR", "USD"),
        ("T1", "T2"),
        ("<TxId>T1</TxId>", ""),
        (
            "</TxId>",
            "</TxId><UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR>",
        ),
        ("INST", "CORE"),
        ("BANKAAAAXXX", "BANKCCCC"),
        ("BANKBBBB", "NONEDEFF"),
        ("<ChrgBr>SLEV</ChrgBr>", ""),
        (TRANSACTION, &TRANSACTION.repeat(2)),
        (
            "</CdtTrfTxInf>",
            "</CdtTrfTxInf></FIToFICstmrCdtTrf><FIToFICstmrCdtTrf>",
        ),
    ];
    let forged = forgeries.map(|(text, forgery)| {
        (
            Payment {
                document: payment.document.replace(text, forgery).into(),
                ..payment.clone()
            },
            true,
        )
    });
    for (payment, is_readable) in forged.into_iter().chain([(payment, false)]) {
        let delivery =
            banks.deliver_receipt(&execute_payment(&payment, Outcome::Reserved, is_readable));
        assert!(
            delivery.messages.is_empty() && delivery.unreadable_reservation.is_some(),
            "{}",
            payment.document
        );

        let resolution = execute_payment(&payment, Outcome::Settled, is_readable);
        let messages = banks.deliver_receipt(&resolution).messages;
        assert!(messages.len() == 1 && messages[0].message_type == MessageType::StatusReport);

        let instrument = if payment.document.contains(">INST<") {
            [">INST<", ">CORE<"]
        } else {
            [">CORE<", ">INST<"]
        };
        let ordinary = Payment {
            kind: PaymentKind::Credit,
            document: payment
                .document
                .replace(instrument[0], instrument[1])
                .into(),
            ..payment
        };
        let messages = banks
            .deliver_receipt(&execute_payment(&ordinary, Outcome::Settled, is_readable))
            .messages;
        assert!(messages.len() == 1 && messages[0].message_type == MessageType::CreditTransfer);
        let xml = &messages[0].xml;
        assert!(
            ["\"EUR\">12.50<", "<TxId>T1<", "BANKAAAA"]
                .iter()
                .all(|text| xml.contains(text))
                && !xml.contains("Köln"),
            "{xml}"
        );
    }
}

#[test]
fn the_same_payment_between_the_customers_accounts_is_withheld() {
    let between_agents = Payment {
        kind: PaymentKind::Credit,
        ..Banks::new().create_payment()
    };
    let transfer = between_agents.transfer.unwrap();
    let [alice, bob, other_bank] = ["alice", "bob", "member-2.EUR"].map(parse_account);
    let context = StatusContext {
        horizon: Day::MIN,
        genesis: &Banks::new().network.genesis,
    };
    let withheld = Status::Withheld(Withholding::SimilarPayment);
    for (transfer, expected) in [
        (
            Transfer {
                payer: alice,
                payee: bob,
                ..transfer
            },
            withheld,
        ),
        (
            Transfer {
                payee: bob,
                ..transfer
            },
            withheld,
        ),
        (
            Transfer {
                payer: alice,
                payee: bob,
                amount: 1,
                ..transfer
            },
            Status::Rejected(Rejection::Duplicate),
        ),
        (
            Transfer {
                payee: other_bank,
                ..transfer
            },
            Status::Rejected(Rejection::Duplicate),
        ),
    ] {
        let mut other = Payment {
            transfer: Some(transfer),
            is_payee_derived: false,
            ..between_agents.clone()
        };
        other.details.creditor_agent = None;
        for [first, second] in [[&between_agents, &other], [&other, &between_agents]] {
            let decision = second.compute_status(
                &execute_payment(first, Outcome::Settled, true),
                &[],
                context,
            );
            // The creditor agent of `second` may move to that bank.
            let expected = match second.is_payee_derived && transfer.payee == other_bank {
                true => Status::Withheld(Withholding::SimilarPayment),
                false => expected,
            };
            assert_eq!(decision.unwrap().status, expected, "{transfer:?}");
        }
    }
}

#[test]
fn an_instant_payment_is_pending_until_its_resolution() {
    let payment = Banks::new().create_payment();
    let context = StatusContext {
        horizon: Day::MIN,
        genesis: &Banks::new().network.genesis,
    };
    let reservation = execute_payment(&payment, Outcome::Reserved, true);
    let compute_status = |holders: &[SettlementReceipt]| {
        payment
            .compute_status(&reservation, holders, context)
            .unwrap()
            .status
    };
    assert_eq!(compute_status(&[]), Status::Reserved);
    assert_eq!(
        compute_status(&[execute_payment(&payment, Outcome::Settled, true)]),
        Status::Settled
    );
    assert_eq!(
        compute_status(&[execute_payment(&payment, Outcome::TimedOut, true)]),
        Status::Rejected(Rejection::Ledger(Outcome::TimedOut))
    );
    let mut other = payment.clone();
    other.details.reference = Some("T2".parse().unwrap());
    assert_eq!(
        compute_status(&[execute_payment(&other, Outcome::TimedOut, true)]),
        Status::Reserved
    );
}

#[test]
fn a_resent_return_is_not_rejected_after_the_id_of_its_original_was_used_again() {
    let banks = Banks::new();
    let (agent, inquiry) = (banks.create_agent(1), banks.parse_return());
    let Action::FollowUp(fields) = &inquiry.reference.action else {
        unreachable!("a return is a follow-up");
    };
    let plan_return = |date: &str| {
        let mut payment = banks.create_payment();
        payment.details.business_date = date.parse().ok();
        let original = Finding::Found(execute_payment(&payment, Outcome::Settled, true));
        let signer = parse_account("member-1.EUR");
        agent
            .plan_follow_up((&inquiry, fields), original, signer)
            .payment
    };
    let holder = execute_payment(&plan_return("2027-01-08"), Outcome::Settled, true);
    let context = StatusContext {
        horizon: Day::MIN,
        genesis: &banks.network.genesis,
    };
    let decision = plan_return("2027-01-10").compute_status(&holder, &[], context);
    assert_eq!(
        decision.unwrap().status,
        Status::Withheld(Withholding::SimilarPayment)
    );
    let recognize_message = |holder| agent.recognize_resending((&inquiry, fields), holder);
    assert!(recognize_message(&holder).is_some_and(|row| row.status.is_settled()));
    let rejected = execute_payment(&plan_return("2027-01-08"), Outcome::InsufficientFunds, true);
    let status = recognize_message(&rejected).unwrap().get_iso_status();
    assert_eq!(status.get_code(), "RJCT");
}

#[test]
fn earlier_messages_keep_their_content_and_status_after_a_bic_has_moved() {
    let mut banks = Banks::new();
    let payment = banks.create_payment();
    let delivered = banks.deliver_payment(&payment);
    let plan_return = |banks: &Banks, original: &Payment| {
        let inquiry = banks.parse_return();
        let Action::FollowUp(fields) = &inquiry.reference.action else {
            unreachable!("a return is a follow-up");
        };
        let original = Finding::Found(execute_payment(original, Outcome::Settled, true));
        let signer = parse_account("member-1.EUR");
        banks
            .create_agent(1)
            .plan_follow_up((&inquiry, fields), original, signer)
            .payment
    };
    let holder = execute_payment(&plan_return(&banks, &payment), Outcome::Settled, true);

    let moved_ids = std::mem::take(&mut banks.directory.members[0].routing_ids);
    banks.directory.members[2].routing_ids.extend(moved_ids);
    assert_eq!(banks.deliver_payment(&payment), delivered);

    let mut later_payment = payment;
    later_payment.details.member = ValidatorIndex(2);
    later_payment.transfer.as_mut().unwrap().payer = parse_account("member-2.EUR");
    let context = StatusContext {
        horizon: Day::MIN,
        genesis: &banks.network.genesis,
    };
    let decision = plan_return(&banks, &later_payment).compute_status(&holder, &[], context);
    assert_eq!(
        decision.unwrap().status,
        Status::Withheld(Withholding::SimilarPayment)
    );
}

#[test]
fn a_resending_keeps_its_reason_at_a_gateway_that_lacks_its_creditor_agent() {
    let banks = Banks::new();
    let outcome = Outcome::InsufficientFunds;
    let own = execute_payment(&banks.create_payment(), outcome, true);
    // A gateway whose directory lacks the creditor agent derives no payee from the same message.
    let transfer = banks.create_payment().transfer.unwrap();
    let resending = Payment {
        transfer: None,
        unresolved_transfer: Some(Box::new(vatrena_payments::UnresolvedTransfer {
            payer: Some(transfer.payer),
            payee: None,
            currency: transfer.currency,
            amount: transfer.amount,
        })),
        ..banks.create_payment()
    };
    let context = StatusContext {
        horizon: Day::MIN,
        genesis: &banks.network.genesis,
    };
    assert_eq!(
        resending.compute_status(&own, &[], context).unwrap().status,
        Status::Rejected(Rejection::Ledger(outcome)),
        "the resending has another reason"
    );
}

#[test]
fn a_return_whose_proprietary_reason_an_earlier_release_took_for_a_code_stays_the_same_return() {
    let banks = Banks::new();
    let reason = "<RtrRsnInf><Rsn><Prtry>AM05</Prtry></Rsn></RtrRsnInf>";
    let inquiry = banks.parse_return_with_reason(reason);
    let Action::FollowUp(fields) = &inquiry.reference.action else {
        unreachable!("a return is a follow-up");
    };
    let original = execute_payment(&banks.create_payment(), Outcome::Settled, true);
    let row = banks.create_agent(1).plan_follow_up(
        (&inquiry, fields),
        Finding::Found(original),
        parse_account("member-1.EUR"),
    );
    assert_eq!(
        row.payment.kind,
        PaymentKind::Return("NARR".parse().unwrap())
    );

    let earlier = Payment {
        kind: PaymentKind::Return("AM05".parse().unwrap()),
        ..row.payment.clone()
    };
    let holder = execute_payment(&earlier, Outcome::Settled, true);
    let context = StatusContext {
        horizon: Day::MIN,
        genesis: &banks.network.genesis,
    };
    let decision = row.payment.compute_status(&holder, &[], context);
    assert_eq!(decision.unwrap().status, Status::Settled);
    let delivery = banks.create_agent(0).deliver_entry(&holder);
    assert!(delivery.messages[0].xml.contains(reason));
}
