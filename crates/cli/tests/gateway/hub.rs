//! The payment hub of a bank in a test.

use std::time::Duration;

use vatrena_gateway::HubList;
use vatrena_gateway::hub_client::{
    ExamplePayment, GatewayEndpoint, HubClient, IncomingMessage, find_element_text,
};
use vatrena_payment_file::{MessageType, validate_message};

use crate::harness::Devnet;

const RESEND_DELAY: Duration = Duration::from_millis(100);
const MAX_ATTEMPT_COUNT: usize = 600;

pub const BIC_A: &str = "BANKAAAA";
pub const BIC_B: &str = "BANKBBBB";

#[derive(Clone)]
pub struct Hub {
    pub client: HubClient,
    cursor: String,
}

/// Starts a network with gateways whose validators enforce the scopes of credentials.
pub fn start_devnet() -> Devnet {
    let mut devnet = Devnet::start(3);
    devnet.require_credentials();
    devnet.restart_with_options("--gateways");
    devnet
}

pub fn read_endpoint(devnet: &Devnet, index: usize) -> GatewayEndpoint {
    serde_json::from_str::<Vec<_>>(&devnet.read_file("gateways.json"))
        .unwrap()
        .remove(index)
}

/// Returns the table of a `hubs_file` that gives the certificate at `path` all permissions.
pub fn format_hub_table(devnet: &Devnet, name: &str, path: &str) -> String {
    let output = devnet.run_command(&format!("gateway fingerprint {path}"));
    HubList::format_table(name, output.assert_exit(0).stdout.trim().parse().unwrap())
}

/// Returns the status of the first transaction of a valid pacs.002, with its reason, such as `RJCT AM04`.
pub fn parse_status(report: &str) -> String {
    validate_message(MessageType::StatusReport, report).unwrap();
    let reason = report
        .split_once("<Rsn>")
        .and_then(|(_, rest)| find_element_text(rest, "Cd"));
    Vec::from_iter(find_element_text(report, "TxSts").into_iter().chain(reason)).join(" ")
}

/// Returns a payment from bank A to bank B.
pub fn format_payment(transaction_id: &str, amount: &str, is_instant: bool) -> String {
    ExamplePayment {
        transaction_id,
        debtor_bic: BIC_A,
        creditor_bic: BIC_B,
        amount,
        is_instant,
    }
    .format_message()
}

/// Returns one message with `count` payments of 0.01, whose indexes replace the `#` in `transaction_id`.
pub fn format_payments(transaction_id: &str, count: u64, is_instant: bool) -> String {
    ExamplePayment {
        transaction_id,
        debtor_bic: BIC_A,
        creditor_bic: BIC_B,
        amount: "0.01",
        is_instant,
    }
    .format_bulk_message(count)
}

fn format_agent(name: &str, bic: &str) -> String {
    format!("<{name}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{name}>")
}

fn format_document(definition: &str, root: &str, content: &str) -> String {
    format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{definition}"><{root}>{content}</{root}></Document>"#
    )
}

fn format_time() -> String {
    format!("<CreDtTm>{:.0}</CreDtTm>", jiff::Timestamp::now())
}

fn format_assignment(id: &str, [sender, receiver]: [&str; 2]) -> String {
    let [sender, receiver] = [sender, receiver].map(|bic| format_agent("Agt", bic));
    format!(
        "<Assgnmt><Id>{id}</Id><Assgnr>{sender}</Assgnr><Assgne>{receiver}</Assgne>{}</Assgnmt>",
        format_time()
    )
}

/// The follow-ups are about a payment from bank A to bank B.
pub fn format_return(return_id: &str, original_id: &str, amount: &str) -> String {
    let content = format!(
        "<GrpHdr><MsgId>M</MsgId>{}<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>\
         <TxInf><RtrId>{return_id}</RtrId><OrgnlTxId>{original_id}</OrgnlTxId>\
         <RtrdIntrBkSttlmAmt Ccy=\"EUR\">{amount}</RtrdIntrBkSttlmAmt>{}\
         <RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn><AddtlInf>As agreed</AddtlInf></RtrRsnInf></TxInf>",
        format_time(),
        format_agent("InstdAgt", BIC_A)
    );
    format_document("pacs.004.001.09", "PmtRtr", &content)
}

pub fn format_recall(recall_id: &str, original_id: &str) -> String {
    let content = format!(
        "{}<Undrlyg><TxInf><CxlId>{recall_id}</CxlId><OrgnlTxId>{original_id}</OrgnlTxId>\
         <CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn></CxlRsnInf></TxInf></Undrlyg>",
        format_assignment("A", [BIC_A, BIC_B])
    );
    format_document("camt.056.001.08", "FIToFIPmtCxlReq", &content)
}

pub fn format_refusal(refusal_id: &str, original_id: &str) -> String {
    let content = format!(
        "{}<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts><OrgnlTxId>{original_id}</OrgnlTxId>\
         <CxlStsRsnInf><Rsn><Cd>CUST</Cd></Rsn></CxlStsRsnInf></TxInfAndSts></CxlDtls>",
        format_assignment(refusal_id, [BIC_B, BIC_A])
    );
    format_document("camt.029.001.09", "RsltnOfInvstgtn", &content)
}

pub fn format_status_request(original_id: &str) -> String {
    let content = format!(
        "<GrpHdr><MsgId>M</MsgId>{}</GrpHdr><TxInf><OrgnlTxId>{original_id}</OrgnlTxId><OrgnlTxRef>{}</OrgnlTxRef></TxInf>",
        format_time(),
        format_agent("DbtrAgt", BIC_A)
    );
    format_document("pacs.028.001.03", "FIToFIPmtStsReq", &content)
}

impl Hub {
    /// Connects to the gateway at `index`, which may still be starting, and reads from the start of the log.
    pub async fn open_connection(devnet: &Devnet, index: usize) -> Self {
        for _ in 0..MAX_ATTEMPT_COUNT {
            if let Ok(client) =
                HubClient::open_connection(&read_endpoint(devnet, index), devnet.get_directory())
                    .await
                && matches!(client.send_request("/ready", None).await, Ok((200, _)))
            {
                return Self {
                    client,
                    cursor: "0".to_owned(),
                };
            }
            tokio::time::sleep(RESEND_DELAY).await;
        }
        panic!("gateway {index} is not ready");
    }

    pub async fn post_message(&self, xml: &str) -> String {
        parse_status(&self.client.post_message(xml.to_owned()).await.unwrap())
    }

    /// Repeats a GET of `path` until it has the `expected` status.
    pub async fn wait_for_status(&self, path: &str, expected: u16) -> (u16, String) {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let response = self.client.send_request(path, None).await.unwrap();
            if response.0 == expected {
                return response;
            }
            tokio::time::sleep(RESEND_DELAY).await;
        }
        panic!("{path} has not answered {expected}");
    }

    /// Returns the next page, each message of which is valid.
    pub async fn read_page(&mut self, parameters: &str) -> Vec<IncomingMessage> {
        let page = self
            .client
            .get_messages(&format!("cursor={}&{parameters}", self.cursor))
            .await
            .unwrap();
        self.cursor = page.next_cursor;
        for message in &page.messages {
            let message_type = MessageType::ALL
                .into_iter()
                .find(|other| other.get_name() == message.message_type);
            validate_message(message_type.unwrap(), &message.xml).unwrap();
            assert_eq!(
                message.is_instant,
                message.xml.contains(">INST<") || message.message_type == "pacs.002"
            );
        }
        page.messages
    }

    /// Returns the messages up to the present.
    pub async fn read_all(&mut self, parameters: &str) -> Vec<IncomingMessage> {
        let mut messages = Vec::new();
        loop {
            match self.read_page(parameters).await {
                page if page.is_empty() => return messages,
                page => messages.extend(page),
            }
        }
    }

    /// Skips messages until one of `message_type` has `text`.
    pub async fn wait_for_message(&mut self, message_type: &str, text: &str) -> String {
        loop {
            let page = self.read_page("wait_s=60").await;
            assert!(
                !page.is_empty(),
                "no {message_type} with {text} has arrived"
            );
            if let Some(message) = page
                .into_iter()
                .find(|message| message.message_type == message_type && message.xml.contains(text))
            {
                return message.xml;
            }
        }
    }
}
