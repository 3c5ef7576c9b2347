//! Files that release 0.1.0 may have paid. It recorded no ids, and ignored business dates.

use anyhow::Result;
use vatrena_payment_file::{PaymentFile, ReadOptions};
use vatrena_payments::{Accounts, FileOptions, NamedRows, Payer, Plan};
use vatrena_types::testing::{TestNetwork, parse_account};
use vatrena_types::{Day, SequenceSet, ValidatorIndex};

const CSV: &str = "payer,payee,amount,payment_id\nalice,bob,1.00,INV-1\n";
const MESSAGE: &str = r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
<FIToFICstmrCdtTrf><GrpHdr><MsgId>RESENT</MsgId><CreDtTm>2024-10-04T05:00:00Z</CreDtTm>
<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>E2E-1</EndToEndId><TxId>TX-1</TxId></PmtId>
<IntrBkSttlmAmt Ccy="EUR">1.00</IntrBkSttlmAmt><IntrBkSttlmDt>2024-10-04</IntrBkSttlmDt>
<DbtrAcct><Id><Othr><Id>alice</Id></Othr></Id></DbtrAcct>
<CdtrAcct><Id><Othr><Id>bob</Id></Othr></Id></CdtrAcct>
</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"#;

/// Plans `text` with a business date that the ledger accepts.
fn create_plan(text: &str, genesis_version: u32, is_unpaid_before_upgrade: bool) -> Result<Plan> {
    let mut genesis = TestNetwork::with_payment_ids(1, None).genesis;
    genesis.version = genesis_version;
    let today: Day = "2024-10-04".parse().unwrap();
    let read_options = ReadOptions {
        today: "2024-10-04".parse().unwrap(),
        ..ReadOptions::default()
    };
    let mut file = PaymentFile::parse(text.into(), &read_options).unwrap();
    let payer = Payer {
        member: ValidatorIndex(0),
        currency: genesis.currencies[0].clone(),
        used_sequences: SequenceSet::default(),
        key_error: None,
    };
    let mut accounts = Accounts::default();
    accounts.payers.insert(parse_account("alice"), Ok(payer));
    let rows = NamedRows::new(std::mem::take(&mut file.rows), &genesis, None)
        .resolve_rows(&genesis, &accounts, None);
    let options = FileOptions {
        business_date: file.messages.is_empty().then_some(today),
        is_unpaid_before_upgrade,
        ..FileOptions::default()
    };
    Plan::new(file, rows, options, &genesis, today.get_start_ms())
}

fn assert_option_is_required(text: &str) {
    let error = create_plan(text, 1, false)
        .map(drop)
        .expect_err("a file that version 0.1.0 may have paid is accepted");
    assert!(error.to_string().contains("--unpaid-before-upgrade"));
    create_plan(text, 1, true).unwrap();
    create_plan(text, 2, false).unwrap();
}

#[test]
fn a_message_with_an_accepted_date_is_refused_on_a_network_of_0_1_0() {
    assert_option_is_required(MESSAGE);
}

#[test]
fn a_csv_file_with_an_accepted_date_is_refused_on_a_network_of_0_1_0() {
    assert_option_is_required(CSV);
}

#[test]
fn a_message_with_only_an_instruction_id_is_refused_on_a_network_of_0_2_0() {
    let message = MESSAGE.replace("TxId>", "InstrId>");
    create_plan(&message, 2, false).map(drop).unwrap_err();
    create_plan(&message, 2, true).unwrap();
    create_plan(&message, 3, false).unwrap();
}
