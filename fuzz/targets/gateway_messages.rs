//! What a hub sends to the gateway, and the documents in other banks' payloads. Whatever the gateway
//! accepts from its hub, the other bank's gateway must be able to forward as a valid message.
#![no_main]

use libfuzzer_sys::fuzz_target;
use vatrena_fuzz::write_seeds;
use vatrena_gateway::{GatewayConfig, InboxQuery};
use vatrena_payment_file::{
    Action, Document, FollowUpSummary, MessageHeader, MessageType, PaymentSummary, PaymentTexts,
    ReadOptions, Request, TransferStatus, format_status_report, validate_message,
};

const TIME: &str = "<CreDtTm>2027-01-08T09:00:00Z</CreDtTm>";
const AGENT: &str = "<FinInstnId><BICFI>BANKAAAA</BICFI></FinInstnId>";

fn list_seeds() -> Vec<Vec<u8>> {
    let header = format!(
        "<GrpHdr><MsgId>M</MsgId>{TIME}<NbOfTxs>1</NbOfTxs><CtrlSum>1</CtrlSum><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>"
    );
    let assignment = format!(
        "<Assgnmt><Id>A</Id><Assgnr><Agt>{AGENT}</Agt></Assgnr><Assgne><Agt>{AGENT}</Agt></Assgne>{TIME}</Assgnmt>"
    );
    let original =
        "<OrgnlTxId>T</OrgnlTxId><OrgnlUETR>8a562c67-ca16-48ba-b074-65581be6f011</OrgnlUETR>";
    let transfer = format!(
        "{header}<CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId><TxId>T</TxId></PmtId><PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>\
         <IntrBkSttlmAmt Ccy=\"EUR\">1</IntrBkSttlmAmt><AccptncDtTm>2027-01-08T09:00:00</AccptncDtTm><ChrgBr>SLEV</ChrgBr>\
         <Dbtr><Nm>A &amp; B</Nm><PstlAdr><Ctry>DE</Ctry></PstlAdr></Dbtr><DbtrAgt>{AGENT}</DbtrAgt><CdtrAgt>{AGENT}</CdtrAgt><Cdtr/></CdtTrfTxInf>\
         <SplmtryData><Envlp><n:a xmlns:n=\"urn:n\" n:b=\"c\"><![CDATA[<]]></n:a></Envlp></SplmtryData>"
    );
    let messages = [
        ("pacs.008.001.08", "FIToFICstmrCdtTrf", transfer.clone()),
        (
            "pacs.008.001.02",
            "FIToFICstmrCdtTrf",
            transfer.replace("BICFI", "BIC"),
        ),
        (
            "pacs.002.001.10",
            "FIToFIPmtStsRpt",
            format!(
                "{header}<TxInfAndSts>{original}<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf></TxInfAndSts>"
            ),
        ),
        (
            "pacs.004.001.02",
            "PmtRtr",
            format!(
                "{header}<TxInf><RtrId>R</RtrId>{original}<RtrdIntrBkSttlmAmt Ccy=\"EUR\">1</RtrdIntrBkSttlmAmt><OrgnlTxRef><Dbtr><Nm>A</Nm></Dbtr></OrgnlTxRef></TxInf>"
            ),
        ),
        (
            "camt.056.001.08",
            "FIToFIPmtCxlReq",
            format!("{assignment}<Undrlyg><TxInf><CxlId>C</CxlId>{original}</TxInf></Undrlyg>"),
        ),
        (
            "camt.029.001.09",
            "RsltnOfInvstgtn",
            format!(
                "{assignment}<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts>{original}</TxInfAndSts></CxlDtls>"
            ),
        ),
        (
            "pacs.028.001.03",
            "FIToFIPmtStsReq",
            format!("{header}<TxInf>{original}</TxInf>"),
        ),
    ];
    let texts = messages.into_iter().flat_map(|(definition, root, content)| {
        [format!("<E><AppHdr/><Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:{definition}\"><{root}>{content}</{root}></Document></E>"), content]
    });
    let others = [
        "cursor=1.2.3&wait_s=5&partition=1%2F2",
        "listen = \"127.0.0.1:1\"\nbuffer_mib = 128\n",
    ];
    texts
        .chain(others.map(String::from))
        .map(String::into_bytes)
        .collect()
}

fn check_document(message_type: MessageType, document: Document) {
    validate_message(message_type, &document.format_xml()).unwrap();
    let payment = PaymentSummary::default();
    let forwarded = match message_type {
        MessageType::CreditTransfer => {
            (document.read_transfer()).and_then(|_| document.write_transfer(&payment))
        }
        _ => document.read_follow_up().and_then(|fields| {
            let header = MessageHeader {
                id: "M".to_owned(),
                created_at_ms: 0,
            };
            let original =
                Document::create_transfer(&header, &payment, false, &PaymentTexts::default());
            let follow_up = FollowUpSummary {
                message_type,
                id: None,
                reason: fields.reason,
                amount: None,
                date: None,
            };
            document.write_follow_up(&follow_up, &payment, &original)
        }),
    };
    if let Ok(forwarded) = forwarded {
        validate_message(message_type, &forwarded.format_xml()).unwrap();
    }
}

fn check_report(message: (&str, &str), payment: PaymentSummary) {
    let header = MessageHeader {
        id: "M".to_owned(),
        created_at_ms: 0,
    };
    let report = format_status_report(
        &header,
        Some(message),
        &[(payment, TransferStatus::Pending(None))],
    );
    validate_message(MessageType::StatusReport, &report).unwrap();
}

fn check_request(request: Request) {
    match request {
        Request::Transfers(file) => {
            let message = &file.messages[0];
            for (row, ids) in file.rows.iter().zip(&message.transfers) {
                let text = &row.transfer.as_ref().unwrap().document;
                check_document(
                    MessageType::CreditTransfer,
                    Document::parse(MessageType::CreditTransfer, text).unwrap(),
                );
                check_report(
                    (&message.id, &message.name),
                    PaymentSummary {
                        ids: ids.clone(),
                        ..PaymentSummary::default()
                    },
                );
            }
        }
        Request::References(message) => {
            for reference in message.references {
                if let Action::FollowUp(fields) = &reference.action {
                    check_document(
                        message.message_type,
                        Document::parse(message.message_type, &fields.document).unwrap(),
                    );
                }
                check_report(
                    (&message.id, &message.definition),
                    PaymentSummary {
                        ids: reference.ids,
                        message: reference.message,
                        ..PaymentSummary::default()
                    },
                );
            }
        }
    }
}

fuzz_target!(init: write_seeds(list_seeds()), |input: &[u8]| {
    let options = ReadOptions { settles_between_agents: true, today: "2027-01-08".parse().unwrap(), ..ReadOptions::default() };
    if let Ok(request) = Request::parse(input.to_vec(), &options) {
        check_request(request);
    }
    let Ok(text) = str::from_utf8(input) else { return };
    for message_type in [MessageType::CreditTransfer, MessageType::Return, MessageType::Recall, MessageType::RecallRefusal] {
        if let Ok(document) = Document::parse(message_type, text) {
            check_document(message_type, document);
        }
    }
    _ = (InboxQuery::parse(text), GatewayConfig::parse(text, "".as_ref()));
});
