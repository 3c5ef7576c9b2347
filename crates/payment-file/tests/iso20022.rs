//! pacs.008 in, pacs.002 out.

use proptest::prelude::*;
use vatrena_payment_file::{
    PaymentFile, ReadOptions, ReasonCode, TransferStatus, write_status_report,
};
use vatrena_types::{Directory, MemberProfile};

const SAMPLE: &str = include_str!("data/pacs008.xml");

fn parse_file(bytes: impl Into<Vec<u8>>) -> Result<PaymentFile, String> {
    let options = ReadOptions {
        today: jiff::civil::date(2027, 1, 8),
        ..ReadOptions::default()
    };
    PaymentFile::parse(bytes.into(), &options).map_err(|error| format!("{error:#}"))
}

fn get_document() -> &'static str {
    SAMPLE.split_once('\n').unwrap().1
}

fn edit_sample(original: &str, replacement: &str) -> String {
    assert!(SAMPLE.contains(original), "{original}");
    SAMPLE.replacen(original, replacement, 1)
}

#[test]
fn reads_the_same_payments_from_every_wrapping() {
    let document = get_document();
    let prefixed =
        (document.replace('<', "<p:").replace("<p:/", "</p:")).replace("xmlns=", "xmlns:p=");
    let step2 = (document.replace("<Document", "<s:File xmlns:s=\"urn:S2SCTIcf\""))
        .replace("<FIToFI", "<s:TstCode>P</s:TstCode><s:NumCTBlk>1</s:NumCTBlk><s:NumRFRBlk>0</s:NumRFRBlk><s:FIToFI")
        .replace("</FIToFI", "</s:FIToFI")
        .replace("</Document", "</s:File");
    let latin1 = SAMPLE
        .replace("UTF-8", "ISO-8859-1")
        .chars()
        .map(|character| character as u8)
        .collect();
    let utf16 = format!("\u{feff}{SAMPLE}")
        .encode_utf16()
        .flat_map(u16::to_be_bytes)
        .collect();
    for bytes in [
        SAMPLE.into(),
        latin1,
        utf16,
        step2.into_bytes(),
        format!("<Envelope><Header><To>x</To></Header><Body><AppHdr/>{prefixed}</Body></Envelope>")
            .into(),
    ] {
        let file = parse_file(bytes).unwrap();
        let (message, transfer) = (&file.messages[0], file.rows[0].transfer.as_ref().unwrap());
        assert!(
            file.rows.iter().all(|row| row.refusals.is_empty()),
            "{:?}",
            file.rows
        );
        assert_eq!(
            (message.id.as_str(), message.name.as_str()),
            ("MSG-2027-001", "pacs.008.001.08")
        );
        assert_eq!(message.transfers[1].transaction_id.as_deref(), Some("TX-2"));
        assert_eq!(transfer.payer.unwrap().as_str(), "alice");
        assert_eq!(transfer.amount.to_minor_units(2), Ok(120_000));
        assert_eq!(&*transfer.remittance, "/ROC/E2E-1 Müller & Söhne");
    }
}

#[test]
fn supplementary_data_changes_nothing_and_is_forwarded() {
    let data =
        "<SplmtryData><Envlp><IntrBkSttlmAmt Ccy=\"USD\">1</IntrBkSttlmAmt></Envlp></SplmtryData>";
    let file = parse_file(edit_sample(
        "</CdtTrfTxInf>",
        &format!("{data}</CdtTrfTxInf>"),
    ))
    .unwrap();
    let transfer = file.rows[0].transfer.as_ref().unwrap();
    assert_eq!(transfer.currency.unwrap().as_str(), "EUR");
    let attribute = (
        "SplmtryData/Envlp/IntrBkSttlmAmt".to_owned(),
        "1 USD".to_owned(),
    );
    assert_eq!(
        transfer.details.as_ref().unwrap().attributes.last(),
        Some(&attribute)
    );
}

#[test]
fn a_fault_refuses_its_transaction_or_its_message() {
    let insert = |element: &str| ("<ChrgBr>", format!("{element}<ChrgBr>"));
    let insert_in_header = |element: &str| ("<SttlmInf>", format!("{element}<SttlmInf>"));
    let replace = |original, replacement: &str| (original, replacement.to_owned());
    for ((original, replacement), code, expected, refused_count) in [
        (
            insert("<IntrBkSttlmAmt Ccy=\"EUR\">1200</IntrBkSttlmAmt>"),
            "FF01",
            "more than once",
            1,
        ),
        (
            insert("<SttlmTmReq><FrTm>23:00:00</FrTm></SttlmTmReq>"),
            "NARR",
            "SttlmTmReq/FrTm",
            1,
        ),
        (
            insert("<IntrmyAgt1><FinInstnId><BICFI>CCCCUS33</BICFI></FinInstnId></IntrmyAgt1>"),
            "NARR",
            "IntrmyAgt1",
            1,
        ),
        (
            insert("<Purp xmlns=\"urn:other\">x</Purp>"),
            "NARR",
            "{urn:other}Purp",
            1,
        ),
        (replace(" Ccy=\"EUR\"", ""), "AM03", "has no Ccy", 1),
        (
            replace("</CdtrAcct>", "<Ccy>USD</Ccy></CdtrAcct>"),
            "AM03",
            "CdtrAcct/Ccy",
            1,
        ),
        (
            replace(
                "<Id><Othr><Id>bob</Id></Othr></Id>",
                "<Prxy><Id>+4912</Id></Prxy>",
            ),
            "AC03",
            "neither",
            1,
        ),
        (
            replace("<BICFI>BANKBBBBXXX</BICFI>", "<Nm>Bank B</Nm>"),
            "RC01",
            "CdtrAgt has no valid BIC",
            1,
        ),
        (
            replace("BANKBBBBXXX", "BANKBBBBX"),
            "RC01",
            "is not a BIC",
            1,
        ),
        (
            replace(
                "</BICFI>",
                "</BICFI><ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>021040079</MmbId></ClrSysMmbId>",
            ),
            "RC01",
            "is not an ABA routing number",
            1,
        ),
        (
            replace("<Othr><Id>bob</Id></Othr>", "<IBAN>bob</IBAN>"),
            "AC03",
            "is not an IBAN",
            1,
        ),
        (
            replace(
                "<TxId>TX-1</TxId>",
                "<UETR>00000000-0000-0000-0000-000000000000</UETR>",
            ),
            "FF01",
            "version 4",
            1,
        ),
        (
            replace("<TxId>TX-1</TxId>", ""),
            "FF01",
            "nothing identifies",
            1,
        ),
        (
            replace("<TxId>TX-1</TxId>", "<UETR>17</UETR>"),
            "FF01",
            "not a UUID",
            1,
        ),
        (
            replace("<EndToEndId>E2E-1</EndToEndId><TxId>TX-1</TxId>", ""),
            "FF01",
            "nothing identifies",
            1,
        ),
        (
            insert_in_header("<IntrBkSttlmDt>2026-02-30</IntrBkSttlmDt>"),
            "DT01",
            "is not a date",
            2,
        ),
        (replace("CLRG", "COVE"), "NARR", "SttlmMtd", 2),
        (
            insert_in_header("<XpryDtTm>2027-01-01T00:00:00Z</XpryDtTm>"),
            "NARR",
            "GrpHdr/XpryDtTm",
            2,
        ),
    ] {
        let rows = parse_file(edit_sample(original, &replacement))
            .unwrap()
            .rows;
        let refusal = rows[0].refusals.first().expect(&replacement);
        assert!(refusal.message.contains(expected), "{refusal}");
        assert_eq!(refusal.code.as_str(), code, "{refusal}");
        let refused_rows = rows.iter().filter(|row| !row.refusals.is_empty());
        assert_eq!(refused_rows.count(), refused_count, "{refusal}");
    }
}

#[test]
fn a_future_date_defers_the_transactions_that_it_applies_to() {
    for (original, replacement, expected) in [
        (
            "</GrpHdr>",
            "<IntrBkSttlmDt>2027-01-09+01:00</IntrBkSttlmDt></GrpHdr>",
            [true, true],
        ),
        (
            "<ChrgBr>",
            "<IntrBkSttlmDt>2027-01-09</IntrBkSttlmDt><ChrgBr>",
            [true, false],
        ),
    ] {
        let rows = parse_file(edit_sample(original, replacement)).unwrap().rows;
        let is_deferred = |row: &vatrena_payment_file::Row| {
            (row.refusals.iter())
                .any(|refusal| refusal.is_deferral() && refusal.message.contains("after today"))
        };
        assert_eq!(Vec::from_iter(rows.iter().map(is_deferred)), expected);
    }
}

#[test]
fn a_fault_outside_the_transactions_refuses_the_file() {
    let wrap = |element: &str| format!("<Envelope>{}{element}</Envelope>", get_document());
    for (text, expected) in [
        (
            wrap("<PmtRtr><GrpHdr><MsgId>R</MsgId></GrpHdr></PmtRtr>"),
            "\"PmtRtr/GrpHdr/MsgId\" is neither",
        ),
        (edit_sample("1200.00<", "1,200<"), "an amount is invalid"),
        (
            edit_sample("1200.00<", "1200.01<"),
            "CtrlSum is \"1207.05\"",
        ),
        (edit_sample("<NbOfTxs>2", "<NbOfTxs>3"), "but there are 2"),
        (
            edit_sample(
                "</GrpHdr>",
                "<TtlIntrBkSttlmAmt Ccy=\"USD\">1207.05</TtlIntrBkSttlmAmt></GrpHdr>",
            ),
            "currency",
        ),
        (
            edit_sample("<TxId>TX-1", "<InstrId>1</InstrId><TxId>TX-1"),
            "id_fields",
        ),
        (wrap("<Hold/>"), "\"Hold\" is neither"),
        (
            wrap("<NumRFRBlk>1</NumRFRBlk>"),
            "\"NumRFRBlk\" announces returns",
        ),
        (wrap("<NumCTBlk>2</NumCTBlk>"), "NumCTBlk is 2"),
        (wrap("<TstCode>T</TstCode>"), "test file"),
        (
            wrap("<AppHdr><CpyDplct>COPY</CpyDplct></AppHdr>"),
            "copy for information",
        ),
        (
            wrap(&format!("<Header>{}</Header>", get_document())),
            "message inside Header",
        ),
        (
            edit_sample("pacs.008", "pacs.003"),
            "not a pacs.008 message",
        ),
        (
            edit_sample("<CdtTrfTxInf>", "<CdtTrfTxInf xmlns=\"urn:other\">"),
            "does not belong",
        ),
        (edit_sample("1200.00<", "1<a/>200.00<"), "unexpected text"),
        (edit_sample("</Document>", ""), "truncated"),
        (
            edit_sample("</GrpHdr>", "</Other>"),
            "line 10: malformed XML",
        ),
        (edit_sample("&amp;", "&secret;"), "unknown XML entity"),
        (edit_sample("<Document", "<!DOCTYPE a><Document"), "DOCTYPE"),
        (
            edit_sample("<MsgId>", &"<a>".repeat(100)),
            "nested more than 64",
        ),
        (edit_sample("&amp;", &"x".repeat(2 << 20)), "bytes of text"),
        (
            edit_sample("<Ustrd>", &"<a>b</a>".repeat(200_000)),
            "CdtTrfTxInf has more than",
        ),
        (edit_sample("UTF-8", "EBCDIC"), "unknown encoding"),
        (
            edit_sample("UTF-8", "ISO-8859-1").replace("&amp;", "ä"),
            "is valid UTF-8",
        ),
        (
            wrap(
                "<Header><Message><NetworkInfo><Service>swift.finplus!pf</Service></NetworkInfo></Message></Header>",
            ),
            "pilot or test service",
        ),
        (
            wrap("<Header><TransmissionReport/></Header>"),
            "in a report",
        ),
    ] {
        let error = parse_file(text).err().expect(expected);
        assert!(error.contains(expected), "{expected}: {error}");
    }
}

#[test]
fn an_amount_of_zero_rejects_only_its_transaction() {
    let transactions = String::from_iter(["+1.00", "0.00", "2"].map(|amount| {
        format!("<CdtTrfTxInf><PmtId><TxId>T{amount}</TxId></PmtId><IntrBkSttlmAmt Ccy=\"EUR\">{amount}</IntrBkSttlmAmt></CdtTrfTxInf>")
    }));
    let header = "<GrpHdr><MsgId>M</MsgId><NbOfTxs>3</NbOfTxs><CtrlSum>3.00</CtrlSum></GrpHdr>";
    let file = parse_file(format!(
        "<FIToFICstmrCdtTrf>{header}{transactions}</FIToFICstmrCdtTrf>"
    ));
    let rows = file.unwrap().rows.into_iter();
    let codes = rows.map(|row| Vec::from_iter(row.refusals.iter().map(|refusal| refusal.code)));
    assert_eq!(
        Vec::from_iter(codes),
        [vec![], vec![ReasonCode::InvalidAmount], vec![]]
    );
}

#[test]
fn agents_resolve_to_one_member_on_each_side() {
    let create_profile = |name: &str, ids: &[&str]| MemberProfile {
        routing_ids: ids.iter().map(|id| id.parse().unwrap()).collect(),
        ..MemberProfile::new(name.parse().unwrap())
    };
    let members = vec![
        create_profile("a", &["BANKAAAA"]),
        create_profile("b", &["BANKBBBB", "021040078"]),
    ];
    let directory = Directory { members };
    let resolve_creditor = |text: String| {
        let agents = parse_file(text)
            .unwrap()
            .rows
            .remove(0)
            .transfer
            .unwrap()
            .agents
            .unwrap();
        let mut refusals = Vec::new();
        let creditor = agents.resolve_members(&directory, &mut refusals).creditor;
        refusals.first().map_or_else(
            || Ok(creditor.unwrap().0.to_string()),
            |refusal| Err(refusal.code),
        )
    };
    let name_instructed_agent = |bic| {
        edit_sample(
            "<ChrgBr>",
            &format!("<InstdAgt><FinInstnId><BIC>{bic}</BIC></FinInstnId></InstdAgt><ChrgBr>"),
        )
    };
    let routing_number =
        "<ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>021040078</MmbId></ClrSysMmbId>";
    for (text, expected) in [
        (
            edit_sample("<BICFI>BANKBBBBXXX</BICFI>", routing_number),
            Ok("b"),
        ),
        (name_instructed_agent("EBAPFRPA"), Ok("b")),
        (
            edit_sample(
                "BANKBBBBXXX</BICFI>",
                &format!("BANKZZZZ</BICFI>{routing_number}"),
            ),
            Err(ReasonCode::IncorrectBankIdentifier),
        ),
        (
            name_instructed_agent("BANKAAAA"),
            Err(ReasonCode::IncorrectBankIdentifier),
        ),
        (
            edit_sample("BANKBBBB", "BANKZZZZ"),
            Err(ReasonCode::CreditorBankNotRegistered),
        ),
        (
            edit_sample("BANKAAAA", "BANKZZZZ"),
            Err(ReasonCode::DebtorBankNotRegistered),
        ),
    ] {
        assert_eq!(resolve_creditor(text), expected.map(str::to_owned));
    }
}

#[test]
fn the_report_keeps_to_the_types_of_the_schema() {
    let first = (get_document()
        .replace("MSG-2027-001", &"é".repeat(40))
        .replace("E2E-1", "a&lt;&#x1;"))
    .replace(
        "<TxId>TX-1</TxId>",
        "<UETR>8A562C67-CA16-48BA-B074-65581BE6F011</UETR>",
    )
    .replace(
        "<TxId>TX-2</TxId>",
        "<UETR>8a562c67-ca16-18ba-b074-65581be6f011</UETR>",
    );
    let file = parse_file(format!("<Envelope>{first}{}</Envelope>", get_document())).unwrap();
    let get_status = |index| match index {
        0 => TransferStatus::Rejected(ReasonCode::Narrative.with_message("x".repeat(106))),
        3 => TransferStatus::Pending(None),
        _ => TransferStatus::Settled { remark: None },
    };
    let mut report = Vec::new();
    write_status_report(&mut report, &file.messages, get_status).unwrap();
    let report: String = str::from_utf8(&report)
        .unwrap()
        .lines()
        .map(str::trim)
        .collect();
    for expected in [
        &format!("<OrgnlGrpInf><OrgnlMsgId>{}</OrgnlMsgId>", "é".repeat(35)),
        "<GrpSts>PART</GrpSts></OrgnlGrpInfAndSts><OrgnlGrpInfAndSts><OrgnlMsgId>MSG-2027-001<",
        "<GrpSts>PDNG</GrpSts>",
        "<OrgnlEndToEndId>a&lt;?</OrgnlEndToEndId><OrgnlUETR>8a562c67-ca16-48ba-b074-65581be6f011</OrgnlUETR>",
        "NOTPROVIDED</OrgnlEndToEndId><TxSts>ACSC",
        &format!(
            "<AddtlInf>{}</AddtlInf><AddtlInf>x</AddtlInf>",
            "x".repeat(105)
        ),
    ] {
        assert!(report.contains(expected), "{expected} in {report}");
    }
}

proptest! {
    #[test]
    fn never_panics(start in 0..SAMPLE.len(), length in 0usize..200, insertion in "[<>/a&;\"0 ]{0,6}") {
        let mut bytes = SAMPLE.as_bytes().to_vec();
        bytes.splice(start..bytes.len().min(start + length), insertion.bytes());
        let _ = parse_file(bytes);
    }
}

#[test]
fn an_envelope_field_refuses_the_file_in_every_header() {
    for (field, expected) in [
        ("<TstCode>T</TstCode>", "test file"),
        ("<BizSvc>Test</BizSvc>", "test message"),
        ("<Service>swift.finplus!pf</Service>", "pilot"),
        ("<CpyDplct>COPY</CpyDplct>", "copy for information"),
        ("<NumRFRBlk>1</NumRFRBlk>", "announces returns"),
        ("<NumCTBlk>2</NumCTBlk>", "NumCTBlk is 2"),
    ] {
        for header in [
            format!("<Header>{field}</Header>"),
            format!("<Header><Network>{field}</Network></Header>"),
            format!("<Header><Service>{field}</Service></Header>"),
            format!("<AppHdr>{field}</AppHdr>"),
        ] {
            let text = format!("<File>{header}{}</File>", get_document());
            let result = PaymentFile::parse(text.into(), &ReadOptions::default());
            let error = format!("{:#}", result.err().expect(&header));
            assert!(error.contains(expected), "{header}: {error}");
        }
    }
}
