//! Builds pacs.008 messages from the ids of their transactions.

use crate::{Network, create_uetr, read_case};

/// Returns a message in which acme pays emma. Each transaction has the content of `PmtId` and an amount.
pub fn create_message(transactions: &[(&str, u64)]) -> String {
    let template = read_case("end-to-end-id.xml");
    let start = template.find("<CdtTrfTxInf>").unwrap();
    let end = template.find("</FIToFICstmrCdtTrf>").unwrap();
    let header =
        template[..start].replace("<NbOfTxs>1", &format!("<NbOfTxs>{}", transactions.len()));
    let body = transactions.iter().map(|(ids, amount)| {
        (template[start..end].replace("<EndToEndId>E-1</EndToEndId>", ids))
            .replace("35.00", &amount.to_string())
    });
    header + &String::from_iter(body) + &template[end..]
}

pub fn format_ids(transaction_id: &str, uetr_number: u64) -> String {
    let uetr = create_uetr(uetr_number);
    format!("<TxId>{transaction_id}</TxId><UETR>{uetr}</UETR>")
}

impl Network {
    #[track_caller]
    pub fn assert_message(&self, transactions: &[(&str, u64)], options: &str, statuses: &[&str]) {
        self.pay_text(&create_message(transactions), options);
        assert_eq!(self.read_report_fields("TxSts"), statuses);
    }
}
