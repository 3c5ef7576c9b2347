//! Statements of past periods, their pages, and their entries for instant payments and returns.

mod harness;

use harness::Devnet;
use vatrena_client::{ClientGroup, ClientOptions};
use vatrena_types::{Genesis, Height};

/// Returns the time of the block of a new payment of 1.00 to bob, which is the first instant after earlier ones.
fn mark_time(devnet: &Devnet) -> String {
    let output = devnet.run_command("pay --from alice --to bob --amount 1 --json");
    let height = output.assert_exit(0).parse_json()["height"].clone();
    let blocks = devnet
        .run_command(&format!("log --json --from {height}"))
        .assert_exit(0)
        .stdout;
    let block: serde_json::Value = serde_json::from_str(blocks.lines().next().unwrap()).unwrap();
    block["time"].as_str().unwrap().to_owned()
}

fn pay_cents(devnet: &Devnet, batch_id: &str, row_count: usize) {
    devnet.write_file(
        "rows.csv",
        format!(
            "payer,payee,amount\n{}",
            "alice,bob,0.01\n".repeat(row_count)
        ),
    );
    devnet
        .run_command(&format!("pay-file rows.csv --batch-id {batch_id}"))
        .assert_exit(0);
}

fn list_texts<'a>(document: &'a str, name: &str) -> Vec<&'a str> {
    let elements = document
        .split('<')
        .filter_map(|element| element.split_once('>'));
    elements
        .filter_map(|(tag, text)| (tag.split(' ').next() == Some(name)).then_some(text))
        .collect()
}

#[tokio::test]
async fn a_past_statement_needs_no_later_entries_while_a_quorum_has_samples() {
    let devnet = Devnet::start(3);
    pay_cents(&devnet, "before", 100);
    let since = mark_time(&devnet);
    pay_cents(&devnet, "within", 200);
    let until = mark_time(&devnet);
    pay_cents(&devnet, "after", 80_000);

    let genesis = Genesis::parse_toml(&devnet.read_file("genesis.toml")).unwrap();
    let client = ClientGroup::new(&genesis).create_client(ClientOptions::default());
    let mut proof = client
        .get_account("bob".parse().unwrap())
        .await
        .unwrap()
        .unwrap();
    // Only a reader that reaches the present uses this balance.
    proof.account.balance += 1;
    for (index, expected_cents) in [(0, 100_000_000), (1, 100_000_001)] {
        devnet.write_file(&format!("validator-{index}/data/balance-samples"), "");
        let reader = client.read_statement(&proof, Height(1), 0).await.unwrap();
        assert_eq!(reader.get_opening_balance(), expected_cents);
        let output = devnet.run_command(&format!("statement bob --since {since} --until {until}"));
        let output = output
            .assert_exit(0)
            .assert_contains("201 entries; opening balance 1000001.00, closing balance 1000004.00");
        assert_eq!(output.stdout.lines().count(), 202);
        // Without samples, this period exceeds the reader's buffer.
        let output = devnet.run_command(&format!("statement bob --since {until}"));
        output.assert_exit(0).assert_contains(
            "80001 entries; opening balance 1000004.00, closing balance 1000805.00",
        );
    }
}

#[test]
fn pages_add_up_and_state_instant_payments_and_returns() {
    let devnet = Devnet::start(1);
    let reserve = "payment reserve --from alice --to bob --no-wait --reference";
    for (arguments, exit_code) in [
        (&*format!("{reserve} A --amount 10 --remittance Lunch"), 4),
        ("payment accept --from alice --reference A", 0),
        (&format!("{reserve} B --amount 20"), 4),
        ("payment reject --from alice --reference B --reason AC04", 3),
        (
            "payment return --from alice --reference A --reason FOCR --id R1",
            0,
        ),
        ("pay --from bob --to alice --amount 3", 0),
    ] {
        devnet.run_command(arguments).assert_exit(exit_code);
    }
    let output = devnet
        .run_command("statement alice --include-reserved")
        .assert_exit(0);
    let lines = output.stdout.lines().skip(1).map(|line| {
        let cells = Vec::from_iter(line.splitn(17, ','));
        [2, 4, 9, 10, 16].map(|index| cells[index]).join("|")
    });
    assert_eq!(
        Vec::from_iter(lines),
        [
            "reservation|0.00|Lunch|reserved|amount: -10.00",
            "payment|-10.00|Lunch|settled|",
            "reservation|0.00||reserved|amount: -20.00",
            "payment|0.00||declined|amount: -20.00 / reason_code: AC04",
            r#"return|10.00||settled|"reason_code: FOCR / original: reference ""A""""#,
            "payment|3.00||settled|",
        ]
    );

    let output = devnet.run_command("statement alice --out day.xml --page-entries 2");
    output
        .assert_exit(0)
        .assert_contains("2 pages, from day.xml to day.page2.xml");
    let pages = ["day.xml", "day.page2.xml"].map(|name| devnet.read_file(name));
    let list_all = |name| {
        pages
            .each_ref()
            .map(|page| list_texts(page, name).join(" "))
    };
    assert_eq!(list_all("LastPgInd"), ["false", "true"]);
    assert_eq!(list_all("NbOfNtries"), ["2 1 1", "1 1 0"]);
    assert_eq!(list_all("Sum"), ["20.00 10.00 10.00", "3.00 3.00 0.00"]);
    assert_eq!(
        list_all("Amt"),
        [
            "1000000.00 1000000.00 10.00 10.00 10.00 10.00",
            "1000000.00 1000003.00 3.00 3.00"
        ]
    );
    assert_eq!(
        list_all("Cd"),
        [
            "OPBD CLBD INTM BOOK PMNT IRCT BOOK PMNT IRCT FOCR",
            "OPBD INTM CLBD BOOK PMNT RCDT"
        ]
    );
    assert_eq!(list_all("SubFmlyCd"), ["OTHR RRTN", "OTHR"]);
    assert_eq!(list_all("Ustrd"), ["Lunch Lunch", ""]);
    assert_eq!(
        list_texts(&pages[0], "Id")[0],
        list_texts(&pages[1], "Id")[0]
    );
    std::fs::remove_file(devnet.get_directory().join("keys/member-0.keyring")).unwrap();
    let output = devnet.run_command("statement alice").assert_exit(0);
    assert!(
        !output
            .assert_contains("1 entries have encrypted details")
            .stdout
            .contains("Lunch")
    );
}

#[test]
fn a_statement_leaves_no_page_of_an_earlier_one() {
    let devnet = Devnet::start(1);
    let get_path = |number: usize| devnet.get_directory().join(format!("day.page{number}.xml"));
    pay_cents(&devnet, "rows", 6);
    devnet
        .run_command("statement alice --out day.xml --page-entries 1")
        .assert_exit(0)
        .assert_contains("pages, from day.xml to day.page");
    // A gap, another program's page, a symbolic link, a copy under another number and a text file.
    std::fs::remove_file(get_path(3)).unwrap();
    let content = std::fs::read_to_string(get_path(5)).unwrap();
    let id = &content.split_once("<MsgId>").unwrap().1[..28];
    devnet.write_file("day.page5.xml", content.replace(id, "OTHER"));
    std::fs::rename(get_path(6), devnet.get_directory().join("saved.xml")).unwrap();
    std::os::unix::fs::symlink("saved.xml", get_path(6)).unwrap();
    std::fs::copy(get_path(2), get_path(20)).unwrap();
    devnet.write_file("day.page21.xml", "notes");
    let list_pages = || Vec::from_iter((2..30).filter(|number| get_path(*number).exists()));

    devnet
        .run_command("statement alice --out day.xml --page-entries 4")
        .assert_exit(0)
        .assert_contains("2 pages, from day.xml to day.page2.xml")
        .assert_contains("warning: day.page21.xml is no page of this statement");
    assert_eq!(list_pages(), [2, 5, 6, 20, 21]);
    devnet
        .run_command("statement alice --out day.xml")
        .assert_exit(0);
    assert_eq!(list_pages(), [5, 6, 20, 21]);
}

#[test]
fn a_failed_statement_replaces_no_page() {
    let devnet = Devnet::start(1);
    let command = "statement alice --out day.xml --page-entries 2";
    let read_pages = || ["day.xml", "day.page2.xml"].map(|name| devnet.read_file(name));
    pay_cents(&devnet, "rows", 6);
    devnet.run_command(command).assert_exit(0);
    let (pages, path) = (read_pages(), devnet.get_directory().join("day.page3.xml"));
    std::fs::remove_file(&path).unwrap();
    std::fs::create_dir(&path).unwrap();
    (devnet.run_command(command).assert_exit(1)).assert_contains("cannot write day.page3.xml");
    assert!(read_pages() == pages, "the pages are of two statements");
}
