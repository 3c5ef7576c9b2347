//! The messages of a hub.

/// The day of [`super::banks::NOW_MS`].
pub const TODAY: &str = "2027-01-15";
pub const BICS: [&str; 3] = ["BANKAAAA", "BANKBBBB", "BANKCCCC"];
/// A second BIC, which changes of the directory move between the banks.
pub const MOVED_BIC: &str = "BANKEEEE";
pub const IBANS: [&str; 2] = ["DE10370400430000012345", "DE89370400440532013000"];
pub const UETR: &str = "8a562c67-ca16-48ba-b074-65581be6f011";

const TIME: &str = "<CreDtTm>2027-01-15T08:00:00Z</CreDtTm>";

/// Returns `content` inside the elements of `path`, or nothing if it is empty.
pub fn format_element(path: &str, content: &str) -> String {
    let names = path.rsplit('/').filter(|_| !content.is_empty());
    names.fold(content.to_owned(), |content, name| {
        format!("<{name}>{content}</{name}>")
    })
}

pub fn format_agent(name: &str, bic: &str) -> String {
    format_element(&format!("{name}/FinInstnId/BICFI"), bic)
}

pub fn format_amount(name: &str, amount: &str) -> String {
    format_element(name, amount).replacen('>', " Ccy=\"EUR\">", 1)
}

pub fn format_account(name: &str, id: &str) -> String {
    let path = if id.starts_with("DE") {
        "IBAN"
    } else {
        "Othr/Id"
    };
    format_element(&format!("{name}/Id/{path}"), id)
}

/// Returns the content of the first element at `path`, each step of which may be at any depth, or nothing.
pub fn find_text<'a>(xml: &'a str, path: &str) -> &'a str {
    let find_content = |xml: &'a str, name: &str| {
        let (xml, _) = xml.split_once(&format!("</{name}>"))?;
        let offsets = [" ", ">"].map(|end| xml.rfind(&format!("<{name}{end}")));
        Some(xml[offsets.into_iter().max()??..].split_once('>')?.1)
    };
    path.split('/')
        .try_fold(xml, find_content)
        .unwrap_or_default()
}

fn format_document(definition: &str, root_name: &str, content: &str) -> String {
    format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{definition}"><{root_name}>{content}</{root_name}></Document>"#
    )
}

fn format_settlement_header() -> String {
    format!(
        "<GrpHdr><MsgId>M</MsgId>{TIME}<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>"
    )
}

fn format_assignment([sender, receiver]: [&str; 2]) -> String {
    let agents = format_agent("Assgnr/Agt", sender) + &format_agent("Assgne/Agt", receiver);
    format!("<Assgnmt><Id>A</Id>{agents}{TIME}</Assgnmt>")
}

/// The fields of a payment, or those that a message quotes. An empty one is absent.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Fields {
    pub instruction_id: String,
    pub end_to_end_id: String,
    pub transaction_id: String,
    pub uetr: String,
    pub amount: String,
    pub date: String,
    pub debtor_account: String,
    pub debtor_agent: String,
    pub creditor_agent: String,
    pub creditor_account: String,
}

impl Fields {
    /// Returns a payment of 5.00 from the first bank to the second.
    pub fn create_payment(transaction_id: &str) -> Self {
        Self {
            end_to_end_id: "E1".into(),
            amount: "5.00".into(),
            date: TODAY.into(),
            debtor_account: IBANS[0].into(),
            creditor_agent: BICS[1].into(),
            creditor_account: IBANS[1].into(),
            ..Self::create_quotation(transaction_id)
        }
    }

    /// Returns the least by which either bank names a payment of the first one.
    pub fn create_quotation(transaction_id: &str) -> Self {
        Self {
            transaction_id: transaction_id.into(),
            debtor_agent: BICS[0].into(),
            ..Self::default()
        }
    }

    /// Reads a delivered pacs.008.
    pub fn from_transfer(xml: &str) -> Self {
        let xml = xml.split("<SplmtryData>").next().unwrap();
        let read_text = |path: &str| find_text(xml, path).to_owned();
        let read_account = |name| match find_text(xml, name) {
            account if account.contains("<IBAN>") => find_text(account, "IBAN").to_owned(),
            account => find_text(account, "Othr/Id").to_owned(),
        };
        Self {
            instruction_id: read_text("InstrId"),
            end_to_end_id: read_text("EndToEndId"),
            transaction_id: read_text("TxId"),
            uetr: read_text("UETR"),
            amount: read_text("IntrBkSttlmAmt"),
            date: read_text("IntrBkSttlmDt"),
            debtor_account: read_account("DbtrAcct"),
            debtor_agent: read_text("DbtrAgt/BICFI"),
            creditor_agent: read_text("CdtrAgt/BICFI"),
            creditor_account: read_account("CdtrAcct"),
        }
    }

    /// Lists the fields, of which the third and the fourth are the `TxId` and the UETR.
    pub fn list_fields(&mut self) -> [&mut String; 10] {
        [
            &mut self.instruction_id,
            &mut self.end_to_end_id,
            &mut self.transaction_id,
            &mut self.uetr,
            &mut self.amount,
            &mut self.date,
            &mut self.debtor_account,
            &mut self.debtor_agent,
            &mut self.creditor_agent,
            &mut self.creditor_account,
        ]
    }

    /// Returns whether these have each field that `quotation` states. Under a UETR, the date may differ.
    pub fn has_quoted_fields(&self, quotation: &Self) -> bool {
        let (mut fields, mut quotation) = (self.clone(), quotation.clone());
        if !quotation.uetr.is_empty() {
            quotation.date.clear();
        }
        let mut pairs = quotation
            .list_fields()
            .into_iter()
            .zip(fields.list_fields());
        pairs.all(|(quoted, own)| quoted.is_empty() || quoted == "NOTPROVIDED" || quoted == own)
    }

    fn format_ids(&self, prefix: &str) -> String {
        let ids = [
            ("InstrId", &self.instruction_id),
            ("EndToEndId", &self.end_to_end_id),
            ("TxId", &self.transaction_id),
            ("UETR", &self.uetr),
        ];
        ids.map(|(name, id)| format_element(&[prefix, name].concat(), id))
            .concat()
    }

    fn format_settlement(&self) -> String {
        format_amount("IntrBkSttlmAmt", &self.amount) + &format_element("IntrBkSttlmDt", &self.date)
    }

    fn format_parties(&self, creditor: &str) -> String {
        format_account("DbtrAcct", &self.debtor_account)
            + &format_agent("DbtrAgt", &self.debtor_agent)
            + &format_agent("CdtrAgt", &self.creditor_agent)
            + creditor
            + &format_account("CdtrAcct", &self.creditor_account)
    }

    fn format_reference(&self) -> String {
        format_element(
            "OrgnlTxRef",
            &(self.format_settlement() + &self.format_parties("")),
        )
    }

    pub fn format_transfer(&self) -> String {
        let content = format!(
            "{}<CdtTrfTxInf><PmtId>{}</PmtId>{}<ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Debtor</Nm></Dbtr>{}</CdtTrfTxInf>",
            format_settlement_header(),
            self.format_ids(""),
            self.format_settlement(),
            self.format_parties("<Cdtr><Nm>Creditor</Nm></Cdtr>")
        );
        format_document("pacs.008.001.08", "FIToFICstmrCdtTrf", &content)
    }

    pub fn format_instant_transfer(&self) -> String {
        let payment_type = format_element("PmtTpInf/LclInstrm/Cd", "INST");
        self.format_transfer()
            .replace("</PmtId>", &format!("</PmtId>{payment_type}"))
    }

    /// `receiver` is the `InstdAgt`, or empty.
    pub fn format_status_request(&self, receiver: &str) -> String {
        let (ids, receiver) = (self.format_ids("Orgnl"), format_agent("InstdAgt", receiver));
        let content = format!(
            "<GrpHdr><MsgId>M</MsgId>{TIME}</GrpHdr><TxInf>{ids}{receiver}{}</TxInf>",
            self.format_reference()
        );
        format_document("pacs.028.001.03", "FIToFIPmtStsReq", &content)
    }

    /// Like [`Self::format_status_request`], about the return whose id is `transaction_id`.
    pub fn format_return_status_request(&self, receiver: &str) -> String {
        let group = "<OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.004.001.09</OrgnlMsgNmId>";
        let start = format!("<TxInf>{}", format_element("OrgnlGrpInf", group));
        self.format_status_request(receiver)
            .replace("<TxInf>", &start)
    }

    pub fn format_acceptance(&self) -> String {
        self.format_answer("")
    }

    /// Returns an acceptance. `receiver` is the `InstdAgt`, or empty.
    pub fn format_answer(&self, receiver: &str) -> String {
        let content = format!(
            "<GrpHdr><MsgId>M</MsgId>{TIME}</GrpHdr><TxInfAndSts>{}<TxSts>ACCP</TxSts>{}{}</TxInfAndSts>",
            self.format_ids("Orgnl"),
            format_agent("InstdAgt", receiver),
            self.format_reference()
        );
        format_document("pacs.002.001.10", "FIToFIPmtStsRpt", &content)
    }

    /// Returns a return of 1.00. `receiver` is the `InstdAgt`, or empty.
    pub fn format_return(&self, id: &str, receiver: &str) -> String {
        let content = format!(
            "{}<TxInf><RtrId>{id}</RtrId>{}{}{}<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn><AddtlInf>Remark</AddtlInf></RtrRsnInf>{}</TxInf>",
            format_settlement_header(),
            self.format_ids("Orgnl"),
            format_amount("RtrdIntrBkSttlmAmt", "1.00"),
            format_agent("InstdAgt", receiver),
            self.format_reference()
        );
        format_document("pacs.004.001.09", "PmtRtr", &content)
    }

    /// `agents` are the sender and the receiver.
    pub fn format_recall(&self, id: &str, agents: [&str; 2]) -> String {
        let content = format!(
            "{}<Undrlyg><TxInf><CxlId>{id}</CxlId>{}<CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn><AddtlInf>Remark</AddtlInf></CxlRsnInf>{}</TxInf></Undrlyg>",
            format_assignment(agents),
            self.format_ids("Orgnl"),
            self.format_reference()
        );
        format_document("camt.056.001.08", "FIToFIPmtCxlReq", &content)
    }

    pub fn format_refusal(&self, id: &str, agents: [&str; 2]) -> String {
        let content = format!(
            "{}<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts><CxlStsId>{id}</CxlStsId>{}<TxCxlSts>RJCR</TxCxlSts>\
             <CxlStsRsnInf><Rsn><Cd>CUST</Cd></Rsn><AddtlInf>Remark</AddtlInf></CxlStsRsnInf>{}</TxInfAndSts></CxlDtls>",
            format_assignment(agents),
            self.format_ids("Orgnl"),
            self.format_reference()
        );
        format_document("camt.029.001.09", "RsltnOfInvstgtn", &content)
    }
}

/// Adds a `SplmtryData` with `content` to the transaction of a pacs.008.
pub fn add_supplement(xml: &str, content: &str) -> String {
    xml.replace(
        "</CdtTrfTxInf>",
        &(format_element("SplmtryData/Envlp", content) + "</CdtTrfTxInf>"),
    )
}

/// Replaces the BIC in `DbtrAgt` by the member name of `bank`.
pub fn name_debtor(xml: &str, bank: usize) -> String {
    let agent = format_element("DbtrAgt/FinInstnId/Nm", &format!("member-{bank}"));
    match find_text(xml, "DbtrAgt/BICFI") {
        "" => xml.to_owned(),
        bic => xml.replace(&format_agent("DbtrAgt", bic), &agent),
    }
}
