//! CSV as spreadsheets save it.

use proptest::prelude::*;
use vatrena_payment_file::{PaymentFile, ReadOptions, Row};

fn parse_rows(text: &str) -> Result<Vec<Row>, String> {
    let options = ReadOptions {
        ignored_columns: vec!["Team Name".to_owned()],
        today: jiff::civil::date(2027, 3, 4),
        currencies: ["EUR", "CNH"].map(|code| code.parse().unwrap()).into(),
        ..ReadOptions::default()
    };
    let file = PaymentFile::parse(text.into(), &options);
    Ok(file.map_err(|error| format!("{error:#}"))?.rows)
}

/// Returns each row as `line payer payee cents remittance`, or as its refusals.
fn describe_rows(text: &str) -> Vec<String> {
    let describe_row = |row: Row| match row.transfer {
        Some(transfer) if row.refusals.is_empty() => {
            let cents = transfer.amount.to_minor_units(2).unwrap_or_default();
            let (payer, payee) = (transfer.payer.unwrap(), transfer.payee.unwrap());
            format!(
                "{} {payer} {payee} {cents} {}",
                row.line, transfer.remittance
            )
        }
        _ => {
            let messages = Vec::from_iter(row.refusals.iter().map(|refusal| &*refusal.message));
            format!("line {}: {}", row.line, messages.join("; "))
        }
    };
    parse_rows(text).map_or_else(
        |error| vec![error],
        |rows| rows.into_iter().map(describe_row).collect(),
    )
}

#[test]
fn reads_a_spreadsheet_export() {
    let text = "sep=;\r\nPayroll, March\r\n\r\n AMOUNT ;To;FROM;Memo;Note;team_name;Unused;\r\n\r\n\
                1.234,50 €;bob;alice;\"two\nlines\";x;y;;\r\n;;;;;\r\n  \r\n7;alice;bob;Cafe\u{301};;;;";
    assert_eq!(
        describe_rows(text),
        [
            "6 alice bob 123450 two\nlines",
            "10 bob alice 700 Caf\u{e9}"
        ]
    );
}

#[test]
fn normalizes_only_valid_ibans() {
    let text = "from,to,amount\na,de89 3704 0044 0532 0130 00,1\na,de89payroll,1\na,DE88 3704 0044 0532 0130 00,1";
    let rows = describe_rows(text);
    assert_eq!(
        rows[..2],
        ["2 a DE89370400440532013000 100 ", "3 a de89payroll 100 "]
    );
    assert!(rows[2].contains("valid check digits"), "{rows:?}");
    for iban in ["DE89-3704-0044-0532-0130-00", "de89.37040044.0532013000"] {
        let rows = describe_rows(&format!("from,to,amount\na,{iban},1"));
        assert!(rows[0].contains("with punctuation"), "{rows:?}");
    }
    // Wrong check digits, and valid ones with a digit too few.
    for iban in ["DE88370400440532013000", "DE5137040044053201300"] {
        let rows = describe_rows(&format!("from,to,amount\na,{iban},1\na,={iban},1"));
        assert!(rows[0].contains("valid check digits"), "{rows:?}");
        assert_eq!(rows[1], format!("3 a {iban} 100 "));
    }
}

#[test]
fn forwards_details_whatever_the_column_order() {
    let get_details = |text| {
        parse_rows(text)
            .unwrap()
            .remove(0)
            .transfer
            .unwrap()
            .details
            .unwrap()
    };
    let details = get_details(
        "from,to,amount,Payment ID,Invoice,Description,Payee Name\na,b,1,P-1,17,Rent,Bob",
    );
    assert_eq!(details.reference.as_ref().unwrap().as_str(), "P-1");
    assert_eq!(
        (details.creditor_name.as_str(), details.attributes.len()),
        ("Bob", 2)
    );
    assert_eq!(
        details,
        get_details("description,payee_name,invoice,txid,from,to,amount\nRent,Bob,17,P-1,a,b,1")
    );
}

#[test]
fn accepts_a_date_only_if_every_reading_is_due() {
    for (date, expected) in [
        ("2027-03-04", "2 a b"),
        ("04.03.2027", "2 a b"),
        ("2/3/2027", "2 a b"),
        ("2027-03-04 00:00:00", "2 a b"),
        ("\"March 4, 2027\"", "2 a b"),
        ("", "2 a b"),
        ("2027-03-05", "is after today"),
        ("3/31/2027", "is after today"),
        ("20270305", "is after today"),
        ("04/03/2027", "is ambiguous"),
        ("46450", "is not a date"),
    ] {
        let rows = describe_rows(&format!("from,to,amount,Value Date\na,b,1,{date}"));
        assert!(rows[0].contains(expected), "{date}: {rows:?}");
    }
}

#[test]
fn names_the_cause_of_each_refusal() {
    let long_row = format!("from,to,amount\na,b,1\n\n{}", ",".repeat(2 << 20));
    for (text, expected) in [
        (
            "from,to,amount,memo\nalice,bob,12,50,\n",
            "line 2: expected 4 fields",
        ),
        (
            "from,to,amount,\nalice,bob,12,50\n",
            "line 2: \"12,50\" may be one amount",
        ),
        (
            "from,,to,amount\na,JPY,b,1\n",
            "\"JPY\" is in a column without a name",
        ),
        (
            "from,to,amount,Währung\na,b,1,JPY\n",
            "--ignore-column \"Währung\"",
        ),
        (
            "from,to,amount,memo\na,b,1,\"x\na,b,2,y\n",
            "line 2: a quoted field",
        ),
        ("from,to,amount,Amount\n", "have the same meaning"),
        (
            "from,to,amount,currency\na,b,$1,EUR\n",
            "in both USD and EUR",
        ),
        (
            "from,to,Amount (JPY),ccy\na,b,1,EUR\n",
            "in both JPY and EUR",
        ),
        (
            "from,to,amount,sequence\na,,\"1,200\",x\n",
            "payee is empty; amount \"1,200\" is ambiguous",
        ),
        (
            "from,to,amount,sequence\na,b,1,\n",
            "sequence \"\" is not an integer",
        ),
        (
            "from,to,amount,sequence\na,b,1,1000000000000000\n",
            "has more than 15 digits",
        ),
        ("from,to,amount,payment_id\na,b,1,\n", "payment id \"\""),
        (
            "from,to,amount,payment_id\na,b,1,0012\n",
            "a spreadsheet changes",
        ),
        (
            "from,to,amount,payment_id\na,b,1,1.23457E+11\n",
            "a spreadsheet changes",
        ),
        ("from,to,amount,uetr\na,b,1.00,17\n", "is not a UUID"),
        ("from,to,amount,bic\na,b,1,BANK\n", "is not a BIC"),
        ("from,to,amount,txid\na,b,1,A\u{200b}1\n", "invisible"),
        ("from,to,amount,txid,reference\n", "rename it to remittance"),
        (
            "a,b,1\nfrom,to,amount\na,c,2\n",
            "line 1 is a payment above the header",
        ),
        (
            "Currency: JPY,,\nfrom,to,amount\na,b,€1\n",
            "in both JPY and EUR",
        ),
        (
            "Value date;31.12.2027\nfrom;to;amount\na;b;1\n",
            "line 1: date \"31.12.2027\" is after",
        ),
        ("from,to,Amount in JPY\na,b,€1\n", "in both JPY and EUR"),
        ("from,to,Amount (€)\na,b,$1\n", "in both EUR and USD"),
        ("from,to,amount_eur\na,b,$1\n", "in both EUR and USD"),
        ("alice,bob,1\n", "is a header"),
        ("from,to,amount\n", "no payments"),
        (&long_row, "line 4 has more than"),
    ] {
        let rows = describe_rows(text);
        assert!(rows[0].contains(expected), "{expected}: {rows:?}");
    }
}

#[test]
fn a_title_applies_or_refuses_the_file() {
    for (title, expected) in [
        ("Amounts in USD", "in both USD and EUR"),
        ("Payroll (usd),,", "in both USD and EUR"),
        ("All amounts in £", "in both GBP and EUR"),
        ("Amounts in US dollars", "may state the unit"),
        ("Amounts in cents", "may state the unit"),
        ("Beträge in TEUR", "may state the unit"),
        ("EUR '000", "may state the unit"),
        ("Requested execution date: 2099-03-31", "after today"),
        ("Pay on 2027-03-05T09:00:00Z.", "after today"),
        ("\"Due March 31st, 2027\"", "after today"),
        ("Payroll April 2027", "after today"),
        ("Payroll 2027-04", "after today"),
        ("Payroll 04/2027", "after today"),
        ("Gehalt 04.2027", "after today"),
        ("Payroll Apr-2027", "after today"),
        ("payroll-2027-03-31.csv", "after today"),
        ("Pay on 31MAR2027", "after today"),
        ("Beträge in T€", "may state the unit"),
        ("Amounts in C$", "may state the unit"),
        ("Amounts in A$", "may state the unit"),
        ("Amounts in eurocents", "may state the unit"),
        ("Eurocents report", "may state the unit"),
        ("TEUR report", "may state the unit"),
        ("Amounts in €k", "may state the unit"),
        ("Amounts in EUR mn", "may state the unit"),
        ("\"Amounts in 1,000 EUR\"", "may state the unit"),
        ("\"Amounts in 1,000.00 EUR\"", "may state the unit"),
        ("EUR x1000", "may state the unit"),
        ("Payroll (Rappen)", "may state the unit"),
        ("Importi in migliaia", "may state the unit"),
        ("単位：千円", "may state the unit"),
        ("Pay next Friday", "may state the unit or the date"),
        ("Value date 15 Sept 2028", "after today"),
        ("Value date 15 Mar 28", "or the date"),
        ("Value date 15MAR28", "or the date"),
        ("Value date 15-03-28", "or the date"),
        ("Payment run 15.03.", "or the date"),
        ("Payroll Mar-28", "or the date"),
        ("March 29 payments", "or the date"),
        ("Due Mar 29 payments", "or the date"),
        ("Due by Monday", "or the date"),
        ("Due in April", "or the date"),
        ("Salaries by April", "or the date"),
        ("Value date 04.28.27", "or the date"),
        ("Payment run 15042027", "or the date"),
        ("Payment run 270415", "or the date"),
        ("EUR 000 payments", "may state the unit"),
        ("EUR 1000 payments", "may state the unit"),
        ("Due in December; batch 987654; 1,351.50 EUR", "3 a b 100"),
        ("March: 120 payments", "3 a b 100"),
        ("Forint payments", "may state the unit"),
        ("Renminbi payroll", "may state the unit"),
        ("Kopeck transfers", "may state the unit"),
        ("Payroll 3/2028", "after today"),
        ("Payroll Q2 2027", "after today"),
        ("Gehalt Oktober 2027", "after today"),
        ("Acme Trading Ltd - supplier payments Q1 2027", "3 a b 100"),
        ("Bodamu Ltd report,,", "3 a b 100"),
        ("Acme Trading, Inc. payroll by Bob Smith", "3 a b 100"),
        ("Bodamu report,,", "may state the unit"),
        ("Kopeck supplier payments", "may state the unit"),
        ("Kopeck bank transfers", "may state the unit"),
        ("Kopeck - Acme Ltd", "may state the unit"),
        ("Payroll by Bob (Kopeck)", "may state the unit"),
        ("Gehaltsliste März 2027", "3 a b 100"),
        ("# Exported: 2027-03-04T09:30:00Z", "3 a b 100"),
        ("# Source: Bodamu", "3 a b 100"),
        ("120 payments; total 351200.50 EUR; page 1", "3 a b 100"),
        (
            "payroll-2027-03, 03/2027, 4MAR2027, run 7301-02",
            "3 a b 100",
        ),
        ("Run of 04/03/2027", "is ambiguous"),
        (
            "Payroll March 2027 for all, 1,000.00 euros, by Bob on 2027-03-04",
            "3 a b 100",
        ),
    ] {
        let rows = describe_rows(&format!("{title}\nfrom,to,amount\na,b,€1"));
        assert!(rows[0].contains(expected), "{title}: {rows:?}");
    }
}

#[test]
fn no_quote_or_comma_changes_an_amount_or_hides_a_row() {
    for (body, expected) in [
        (
            "a,b,3,\"Invoice 17\na,b,5,Monitor 27\"",
            "may enclose other rows",
        ),
        ("a,b,3,\"Invoice 17\na,b,5\"", "may enclose other rows"),
        ("a,b,3,\"Invoice 17,\nsecond line\"", "2 a b 300"),
        ("a,b,3,\"Invoice 1", "has no closing quote"),
        ("a,b,\"12\"50,Rent", "after its closing quote"),
        ("a,b,3,\"Monitor \"\"27\"\"\"", "2 a b 300 Monitor \"27\""),
        ("a,b,3,Monitor 27\"", "2 a b 300 Monitor 27\""),
        ("a,b,1,234.50", "may be one amount"),
        ("a,b,$1,234", "may be one amount"),
        ("a,b,1.234,50 EUR", "may be one amount"),
        ("a,b,12,5", "may be one amount"),
        ("a,b,\"12\",5", "2 a b 1200 5"),
        ("a,b,12.00,50", "2 a b 1200 50"),
        ("a,b,12,2027-001", "2 a b 1200 2027-001"),
    ] {
        let rows = describe_rows(&format!("from,to,amount,memo\n{body}"));
        assert!(rows[0].contains(expected), "{body}: {rows:?}");
    }
}

#[test]
fn refuses_an_id_that_a_spreadsheet_rewrites() {
    let is_accepted =
        |id| describe_rows(&format!("payment_id;from;to;amount\n{id};a;b;1")) == ["2 a b 100 "];
    for id in [
        "1-12",
        "12-Jan",
        "MAR1",
        "Sept 2",
        "2027/03/04",
        "12:30",
        "5%",
        "(12)",
        "1,000",
        "true",
        "=A1",
        "-A",
        "123:01",
        "2027-01-08 10:00:00.123456",
        "2027-01-08T10:00",
        "2027 001",
        "1 1/2",
        "OKT-27",
        "12 kr",
        "EUR 12",
        "1 p",
        "WAHR",
        "2027年1月8日",
        "LOHN-MÃ„RZ",
        "LOHN-M?RZ",
    ] {
        assert!(!is_accepted(id), "{id}");
    }
    for id in [
        "12",
        "2027",
        "ID-1-12",
        "INV-2027-01",
        "2027-00017",
        "2027-0001",
        "MARK-1",
        "E5",
        "20270108-001",
        "2027-INV-1",
        "12345A",
        "LOHN-MÄRZ-001",
        "00000000-0000-4000-8000-000000000001",
    ] {
        assert!(is_accepted(id), "{id}");
    }
}

#[test]
fn an_invalid_row_above_the_header_is_not_skipped() {
    for row in ["a;b;1.200", "a;DE88370400440532013000;5", "a;b;-5", "a;b;0"] {
        let options = ReadOptions {
            ignores_title: true,
            ..ReadOptions::default()
        };
        let result = PaymentFile::parse(format!("{row}\nfrom;to;amount\nc;b;1").into(), &options);
        let error = result.err().expect(row).to_string();
        assert_eq!(error, "line 1 is a payment above the header");
    }
    for row in ["alice;bob;", "alice;;12", "alice;bob;twelve"] {
        let rows = describe_rows(&format!("{row}\nfrom;to;amount\nc;b;1"));
        assert!(rows[0].starts_with("line 1: "), "{rows:?}");
    }
}

#[test]
fn a_title_in_three_cells_is_no_payment() {
    for title in [
        "Acme Ltd;Supplier payments;2024-01-07",
        "Acme Ltd;Supplier payments;2024",
        "payroll;export;07.01.2024",
        "payroll;export;01/2024",
    ] {
        let rows = describe_rows(&format!("{title}\nfrom;to;amount\nc;b;1"));
        assert_eq!(rows, ["3 c b 100 "], "{title}");
    }
}

#[test]
fn utf_8_is_not_read_in_another_stated_encoding() {
    let options = ReadOptions {
        encoding: Some(encoding_rs::WINDOWS_1252),
        ..ReadOptions::default()
    };
    let text = "from,to,amount,memo\na,b,1,März";
    let error = PaymentFile::parse(text.into(), &options).err().unwrap();
    assert!(error.to_string().contains("is valid UTF-8"), "{error}");
    let legacy = encoding_rs::WINDOWS_1252.encode(text).0.into_owned();
    for bytes in [legacy, format!("\u{feff}{text}").into()] {
        let row = PaymentFile::parse(bytes, &options).unwrap().rows.remove(0);
        assert_eq!(&*row.transfer.unwrap().remittance, "März");
    }
}

#[test]
fn refuses_more_than_a_million_rows() {
    let text = format!("from,to,amount\n{}", "a,b,1\n".repeat(1_000_001));
    assert_eq!(
        describe_rows(&text),
        ["the file has more than 1000000 rows"]
    );
}

proptest! {
    #[test]
    fn never_panics(body in "[ab1,.\"\n é\u{feff}/-]{0,60}") {
        describe_rows(&format!("from,to,amount,date\n{body}"));
    }
}

#[test]
fn a_second_amount_column_refuses_the_file_only_with_a_value() {
    for heading in ["amount_usd", "Amount (€)"] {
        let describe_row =
            |value| describe_rows(&format!("from;to;amount;{heading}\na;b;1;{value}"));
        assert_eq!(describe_row(""), ["2 a b 100 "]);
        assert!(describe_row("2")[0].contains("is unknown"), "{heading}");
    }
}

#[test]
fn a_note_in_the_header_row_is_checked_as_a_title() {
    for (headings, expected) in [
        ("All amounts in cents", "\"cents\" may state the unit"),
        ("Kopecks", "\"Kopecks\" may state the unit"),
        ("Currency: USD", "in both USD and EUR"),
        ("Currency,USD", "in both USD and EUR"),
        ("Amount in USD", "in both USD and EUR"),
        ("Execution date 2027-04-01", "after today"),
        ("Execution date,2027-04-01", "after today"),
        ("Payment date,,April,Payroll", "or the date"),
        ("Payroll December,2027", "after today"),
        ("Payroll April", "2 a b 100"),
        (
            "Address 2,IBAN,Column1,Unnamed: 7,project_code",
            "2 a b 100",
        ),
        ("amount_usd", "2 a b 100"),
    ] {
        let empty_cells = ",".repeat(headings.split(',').count());
        let rows = describe_rows(&format!("from,to,amount,{headings}\na,b,€1{empty_cells}"));
        assert!(rows[0].contains(expected), "{headings}: {rows:?}");
    }
}

#[test]
fn a_note_in_the_header_row_is_part_of_a_digest() {
    let compute_digests = |heading: &str, is_ignored: bool| {
        let options = ReadOptions {
            ignored_columns: Vec::from_iter(is_ignored.then(|| heading.to_owned())),
            ..ReadOptions::default()
        };
        let text = format!("from,to,amount,{heading}\na,b,1,");
        let file = PaymentFile::parse(text.into(), &options).unwrap();
        (file.title_digest, file.ignored_cells_digest)
    };
    for is_ignored in [false, true] {
        assert_ne!(
            compute_digests("Payroll November", is_ignored),
            compute_digests("Payroll December", is_ignored)
        );
        // Earlier versions recorded no digest for these files either.
        for heading in ["", "comment", "Address", "amount_usd"] {
            assert_eq!(compute_digests(heading, is_ignored), (None, None));
        }
    }
}

#[test]
fn an_omitted_field_does_not_hide_an_unquoted_amount() {
    for (header, row, is_refused) in [
        ("from,to,amount,memo,txid", "a,b,1,234.50,INV-1", true),
        ("amount,memo,from,to", "12,50,a,b", true),
        ("amount,txid,memo,from,to", "1,234,INV-1,a,b", true),
        ("from,to,memo,amount", "a,b,1,234.50", true),
        ("from,to,memo,amount", "a,b,€12, 50", true),
        ("from,to,amount,invoice", "a,b,€12, 50", true),
        ("from,to,amount,invoice", "a,b,12 ,50", true),
        ("from,to,comment,amount", "a,b,$1,234.50", true),
        ("from,to,memo,amount", "a,b,1,\"234.50\"", false),
        ("from,to,memo,amount", "a,b,Invoice 1,234.50", false),
        ("from,to,ccy,amount", "a,b,EUR,50", false),
        ("from,to,memo,amount", "a,b,,50", false),
        ("from,to,invoice,amount", "a,b,17,234.50", true),
        ("from,to,invoice,amount", "a,b,1041,50", true),
        ("from,to,invoice,amount", "a,b,17,\"234.50\"", false),
        ("from,to,invoice,amount", "a,b,1041,234.50", false),
        ("from,to,invoice,amount", "a,b,17,34.50", false),
        ("from,to,txid,amount", "a,b,17,234.50", false),
        ("no,amount,from,to", "1,234.50,a,b", true),
        ("from,to,amount,sequence", "a,b,12,50", false),
    ] {
        let rows = describe_rows(&format!("{header}\n{row}"));
        let expected = if is_refused { "one amount" } else { "2 a b" };
        assert!(rows[0].contains(expected), "{header} {row}: {rows:?}");
    }
}

#[test]
fn a_two_digit_year_may_come_first_under_every_separator() {
    for date in ["27.04.15", "27/04/15", "27-Apr-15"] {
        for text in [
            format!("from,to,amount,date\na,b,1.00,{date}"),
            format!("Value date {date}\nfrom,to,amount\na,b,1"),
        ] {
            let rows = describe_rows(&text);
            assert!(rows[0].contains("is ambiguous"), "{text}: {rows:?}");
        }
    }
    // The attribute is a part of the identity of rows that earlier versions have paid.
    for date in ["04.03.27", "04-Mar-27"] {
        let text = format!("from,to,amount,date\na,b,1.00,{date}");
        let row = parse_rows(&text).unwrap().remove(0);
        assert_eq!(row.refusals, []);
        let details = row.transfer.unwrap().details.unwrap();
        assert_eq!(details.attributes[0].1, "2027-03-04");
    }
}

#[test]
fn a_future_month_is_a_period_only_if_no_title_line_can_make_it_a_date() {
    for (title, is_refused) in [
        ("Payment date\nApril", true),
        ("April\nPayment date", true),
        ("April", false),
        ("Payment date,Batch\nApril,Payroll", true),
        ("Payment date,Created on 2027-03-01\nApril,Payroll", true),
        ("Payments by\nApril payroll", true),
        ("Payroll 2027\nDue in December", true),
        ("Payroll April\nCreated on 2027-03-01", false),
        ("Payroll April\nAmounts in EUR\nPrepared by Bob", false),
        ("Payment date\nFebruary", false),
    ] {
        let rows = describe_rows(&format!("{title}\nfrom,to,amount\na,b,1"));
        let expected = if is_refused { "or the date" } else { "a b 100" };
        assert!(rows[0].contains(expected), "{title}: {rows:?}");
    }
}

#[test]
fn an_unquoted_amount_is_refused_with_any_sign_and_group_count() {
    for (columns, fields, is_refused) in [
        ("memo,amount", "-1,234.50", true),
        ("memo,amount", "-12,50", true),
        ("memo,amount", "-$1,234.50", true),
        ("memo,amount", "EUR −1,234.50", true),
        ("invoice,amount", "-1,234.50", true),
        ("memo,comment,amount", "1,034,567.50", true),
        ("memo,invoice,amount", "1,234,567.50", true),
        ("invoice,memo,amount", "1,000,250.00", true),
        ("memo,amount,comment", "(1,234,567.50)", true),
        ("amount,invoice,txid", "1,250,ID-1", true),
        ("memo,amount", "INV-1,234.50", true),
        ("memo,amount", "INV104,250.00", true),
        ("memo,amount", "CNH 1,234.50", true),
        ("memo,amount", "–1,234.50", true),
        ("memo,amount", "- €1,234.50", true),
        ("memo,amount", "eur 1,234.50", true),
        ("invoice,amount", "€-1,234.50", true),
        ("invoice,amount", "EUR -1,234.50", true),
        ("invoice,amount", "–1,234.50", true),
        ("amount,invoice,txid", "1234,5600,ID-1", true),
        ("amount,memo", "17,234.50 Euro", true),
        ("amount,memo", "17,234.-", true),
        ("amount,memo", "17,234.50 EUR.", true),
        ("amount,memo", "1,72345E+04", true),
        ("memo,amount", "Fr. 17,234.50", true),
        ("invoice,amount", "+17,234.50", true),
        ("invoice,amount", "Euro 17,234.50", true),
        ("amount,memo", "1217,234.50", true),
        ("amount,memo", "017,234.50", true),
        ("amount,memo", "17, 234.50", true),
        ("amount,memo", "17 ,234.50", true),
        ("amount,memo", "17,234.5678", true),
        ("amount,memo", "17,23.50", true),
        ("amount,memo", "17,2345", true),
        ("amount,invoice", "1217,234.50", true),
        ("memo,amount", "1217,234.50", true),
        ("memo,amount", "17, 234.50", true),
        ("memo,amount", "EUR 1217,234.50", true),
        ("memo,amount", "Jan 2027,234.50", false),
        ("memo,amount", "1217,34.50", false),
        ("amount,memo", "250.00,234.50", false),
        ("amount,memo", "250,2027-01", false),
        ("amount,memo", "250,09.01.2027", false),
        ("amount,memo", "250,2 tickets", false),
        ("invoice,amount", "INV-1,234.50", false),
        ("invoice,amount", "#1,234.50", false),
        ("txid,amount", "INV-1,234.50", false),
        ("memo,amount", "034,567.50", true),
        ("memo,amount", "-1,\"234.50\"", false),
        ("amount,invoice,txid", "250,1041,ID-1", false),
        ("amount,invoice,txid", "250,1040,ID-1", true),
        ("amount,invoice,txid", "250.00,104,ID-1", false),
    ] {
        let rows = describe_rows(&format!("from,to,{columns}\na,b,{fields}"));
        let expected = if is_refused { "one amount" } else { "2 a b" };
        assert!(rows[0].contains(expected), "{columns} {fields}: {rows:?}");
    }
}

#[test]
fn an_unquoted_amount_with_a_currency_code_is_refused_after_an_omitted_invoice() {
    let describe_row = |heading: &str| {
        describe_rows(&format!("from,to,{heading},amount\na,b,EUR 17,234.50")).remove(0)
    };
    assert!(describe_row("memo").contains("one amount"));
    let row = describe_row("invoice");
    assert!(
        !row.contains("a b 23450"),
        "a part of the amount is read as a payment: {row}"
    );
    for fields in ["INV 17,234.50", "EUR 17,\"234.50\""] {
        let row = describe_invoice_row(fields);
        assert!(row.contains("a b 23450"), "{row}");
    }
}

fn describe_invoice_row(fields: &str) -> String {
    describe_rows(&format!("from,to,invoice,amount\na,b,{fields}")).remove(0)
}

#[test]
fn an_unquoted_amount_is_refused_in_every_currency_of_the_network() {
    for prefix in ["CNH ", "CNH", "EUR", "US$", "CHF "] {
        let row = describe_invoice_row(&format!("{prefix}17,234.50"));
        assert!(row.contains("one amount"), "{prefix}: {row}");
    }
}

#[test]
fn an_id_that_starts_with_a_currency_code_is_refused_only_if_the_row_has_two_readings() {
    for fields in ["EUR20270109,250.00", "SAR104,\"250.00\"", "INV104,250"] {
        let row = describe_invoice_row(fields);
        assert!(row.contains("a b 25000"), "{row}");
    }
    for fields in ["SAR104,250.00", "EUR20270109,25"] {
        let row = describe_invoice_row(fields);
        assert!(row.contains("one amount"), "{row}");
    }
}

#[test]
fn every_amount_with_a_currency_that_is_accepted_in_quotes_is_refused_without_them() {
    let numbers = [
        "17,234.50",
        "1.234.567,50",
        "1 234 567,50",
        "123\u{a0}456,50",
        "12\u{202f}345,50",
        "12345678,50",
        "+12,5",
    ];
    for number in numbers {
        for pattern in ["EUR#", "eur #", "# EUR", "#CNH", "€#", "# €", "US$#"] {
            let amount = pattern.replace('#', number);
            let quoted = describe_invoice_row(&format!(",\"{amount}\""));
            assert!(quoted.starts_with("2 a b"), "{amount}: {quoted}");
            let unquoted = describe_invoice_row(&amount);
            assert!(unquoted.contains("one amount"), "{amount}: {unquoted}");
        }
    }
}

#[test]
fn an_amount_with_an_unknown_unit_or_a_negative_sign_is_refused() {
    for amount in [
        "5k",
        "¥500",
        "A$5",
        "5 %",
        "EUR 5 USD",
        "EUR -5",
        "-€5",
        "€(5)",
        "5 €-",
        "–5",
    ] {
        let row = describe_invoice_row(&format!(",{amount}"));
        assert!(row.starts_with("line 2: amount"), "{amount}: {row}");
    }
}

fn parse_empty_column(heading: &str) -> PaymentFile {
    let text = format!("from,to,amount,{heading}\na,b,1,");
    PaymentFile::parse(text.into(), &ReadOptions::default()).unwrap()
}

#[test]
fn an_empty_column_with_a_common_name_is_no_title() {
    let headings = "VAT,Payment Type,Cost Centre,PO Number,Vendor ID,Supplier,Payment Reference,Address Line 2,\
        Details,Narrative,Verwendungszweck,Invoice Date,Fee,Mobile,Beneficiary BIC,Tax";
    for heading in headings.split(',') {
        assert_eq!(parse_empty_column(heading).title_digest, None, "{heading}");
    }
}

#[test]
fn the_number_of_a_label_in_the_header_row_is_part_of_the_title() {
    for label in [
        "Ref ",
        "Reference: ",
        "ID",
        "Number ",
        "Payment ",
        "Project ",
        "Line ",
    ] {
        let [first, second] =
            [11, 12].map(|number| parse_empty_column(&format!("{label}{number}")).title_digest);
        assert_ne!(first, second, "{label}");
    }
}

#[test]
fn a_combination_of_column_names_in_the_header_row_is_part_of_the_title() {
    for noun in ["payment", "account"] {
        let [first, second] = ["Supplier", "Employee"]
            .map(|kind| parse_empty_column(&format!("{kind} {noun}")).title_digest);
        assert_ne!(first, second, "{noun}");
    }
}
