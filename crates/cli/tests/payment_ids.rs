//! `vatrena pay` with ids, agents and deadlines, and the ownership of account numbers.

mod harness;

use harness::changes::{prepare_change, submit_change};
use harness::{Devnet, Signal};

const UETR: &str = "8a562c67-ca16-48ba-b074-65581be6f011";

#[test]
fn a_payment_id_settles_once_under_races_edits_and_restarts() {
    let mut devnet = Devnet::start(3);
    let format_payment = |payer: &str, amount: &str| {
        format!(
            "pay --from {payer} --to bob --amount {amount} --uetr {UETR} --reference TX-1 --debtor-name Acme --json"
        )
    };
    let outputs = std::thread::scope(|scope| {
        let send_payment = || devnet.run_command(&format_payment("alice", "10"));
        let threads = [(); 4].map(|()| scope.spawn(send_payment));
        threads.map(|thread| thread.join().unwrap().assert_exit(0).parse_json())
    });
    assert!(
        outputs
            .iter()
            .all(|output| output["id"] == outputs[0]["id"])
    );
    assert_eq!(outputs[0]["debtor_name"], "Acme");

    devnet.restart_network();
    for arguments in [
        format_payment("alice", "11"),
        format_payment("member-0.EUR", "10"),
    ] {
        let conflict = devnet.run_command(&arguments).assert_exit(3).parse_json();
        assert_eq!(conflict["reason"], "id_used");
        assert_eq!(conflict["used_by"]["id"], outputs[0]["id"]);
    }
    // An equal transfer with other details may be the same payment, so it is not called rejected.
    let arguments = "pay --from alice --to bob --amount 10 --reference TX-1 --debtor-name Other";
    let output = devnet.run_command(&format!("{arguments} --json --receipt first"));
    let conflict = output.assert_exit(4).parse_json();
    assert_eq!(conflict["status"], "unknown");
    assert_eq!(conflict["reason"], "withheld");
    assert_eq!(conflict["used_by"]["id"], outputs[0]["id"]);
    // A timeout is unknown too, but names no payment.
    let error = conflict["error"].as_str().unwrap();
    for expected in ["that may be this one", UETR] {
        assert!(error.contains(expected), "{error}");
    }
    assert!(!devnet.get_directory().join("first").exists());
    devnet
        .run_command(
            "pay --from alice --to bob --amount 1 --reference TX-2 --creditor-agent BANKCCCCXXX",
        )
        .assert_exit(3)
        .assert_contains("wrong_creditor_agent");
    // Another member has ids of its own.
    devnet
        .run_command(&format_payment("member-2.EUR", "5"))
        .assert_exit(0);
    devnet
        .run_command("pay --from alice --to bob --amount 1 --reference TX-3 --sequence 1")
        .assert_exit(2);
    assert_eq!(devnet.read_balance("bob"), "1000015.00");

    assert!(devnet.process.stop_with(Signal::TERM).success());
    devnet
        .run_command("audit --genesis genesis.toml validator-0")
        .assert_exit(0);
}

#[test]
fn the_outcome_is_final_after_the_deadline() {
    let devnet = Devnet::start(3);
    let format_payment = |reference: &str, deadline: &str| {
        format!(
            "pay --from alice --to bob --amount 1 --reference {reference} --deadline {deadline}"
        )
    };
    let past = "2020-01-01T00:00:00Z";
    (devnet
        .run_command(&format_payment("timely", "10m"))
        .assert_exit(2))
    .assert_contains("pass a time");
    for key in ["--reference timely", "--sequence 1"] {
        let arguments = format!(
            "pay --from alice --to bob --amount 1 {key} --deadline 2999-01-01T00:00:00Z --json"
        );
        for is_repeated in [false, true] {
            assert_eq!(
                devnet.run_command(&arguments).assert_exit(0).parse_json()["repeated"],
                is_repeated
            );
        }
    }
    devnet
        .run_command("pay --from alice --to bob --amount 1 --deadline 10m")
        .assert_exit(0);
    devnet
        .run_command(&format_payment("timely", past))
        .assert_exit(0)
        .assert_contains("first attempt");
    devnet
        .run_command(&format_payment("late", past))
        .assert_exit(3)
        .assert_contains("expired");
    devnet
        .run_command(&format_payment("late", "tomorrow"))
        .assert_exit(2);
    assert_eq!(devnet.read_balance("bob"), "1000003.00");
}

#[test]
fn a_member_cannot_take_the_account_numbers_of_another() {
    let devnet = Devnet::start(2);
    for (account, reason) in [
        ("DE89370400440532013000", "belongs to member-1"),
        ("member-1.USD", "belongs to member-1"),
        (
            "GB29NWBK60161331926819",
            "none of the account prefixes of member-0",
        ),
    ] {
        devnet
            .run_command(&format!("account open {account} --member member-0"))
            .assert_exit(3)
            .assert_contains("foreign_account")
            .assert_contains(reason);
    }
    devnet
        .run_command("account open DE89370400440532013000")
        .assert_exit(0)
        .assert_contains("member-1 opens");
}

#[test]
fn a_network_that_forgets_ids_refuses_what_it_may_have_forgotten() {
    let directory = tempfile::tempdir().unwrap();
    let mut devnet = Devnet::start_with_options(directory, 3, "--id-retention-days 5");
    let now_ms = jiff::Timestamp::now().as_millisecond().unsigned_abs();
    let vatrena_types::Day(today) = vatrena_types::Day::from_timestamp_ms(now_ms);
    let [old, recent, other, future] =
        [today - 7, today - 2, today - 1, today + 3].map(vatrena_types::Day);
    devnet.write_file("rows.csv", "payer,payee,amount\nalice,bob,10.00\n");
    for (date, number) in [(old, 1), (recent, 2)] {
        let message = include_str!("data/payments/unfunded.xml")
            .replace(
                "<IntrBkSttlmDt>2024-01-08",
                &format!("<IntrBkSttlmDt>{date}"),
            )
            .replace("<CreDtTm>2024-01-08", &format!("<CreDtTm>{date}"))
            .replace("50000.00", "100.00")
            .replace("acme2", "alice")
            .replace("emma", "bob");
        devnet.write_file(&format!("message-{number}.xml"), message);
    }
    let commands = [
        "pay --from alice --to bob --amount 1 --reference TX-1",
        "pay-file rows.csv --batch-id May",
    ];
    for (index, command) in commands.into_iter().enumerate() {
        for (option, exit_codes, cause) in [
            (String::new(), [1, 1], "pass --business-date"),
            (
                format!("--business-date {old}"),
                [4, 4],
                "the first date that the network pays",
            ),
            (
                format!("--business-date {future}"),
                [1, 1],
                "is after today",
            ),
        ] {
            let output = devnet.run_command(&format!("{command} {option}"));
            output.assert_exit(exit_codes[index]).assert_contains(cause);
        }
    }
    // A file's own date cannot be overridden.
    devnet.write_file(
        "old.csv",
        format!("payer,payee,amount,payment_id,date\nalice,bob,1.00,P-1,{old}\n"),
    );
    // A malformed date may stand for a forgotten one, so it is no rejection.
    let message = devnet.read_file("message-2.xml");
    devnet.write_file(
        "malformed.xml",
        message.replace(&format!("SttlmDt>{recent}"), "SttlmDt>2024-02-30"),
    );
    devnet
        .run_command("pay-file malformed.xml")
        .assert_exit(4)
        .assert_contains("is not a date");
    for name in ["message-1.xml", "old.csv"] {
        let output = devnet.run_command(&format!("pay-file {name} --business-date {recent}"));
        output.assert_exit(4).assert_contains("withheld");
    }
    assert_eq!(devnet.read_balance("bob"), "1000000.00");

    for (date, exit_codes) in [(recent, [0, 0]), (recent, [0, 0]), (other, [4, 4])] {
        for (command, exit_code) in commands.into_iter().zip(exit_codes) {
            devnet
                .run_command(&format!("{command} --business-date {date}"))
                .assert_exit(exit_code);
        }
        devnet.run_command("pay-file message-2.xml").assert_exit(0);
        devnet.restart_network();
    }
    // A payment with a sequence needs no date.
    devnet
        .run_command("pay --from alice --to bob --amount 0.50")
        .assert_exit(0);
    assert_eq!(devnet.read_balance("bob"), "1000111.50");
}

#[test]
fn every_attempt_claims_all_its_ids_with_only_the_scope_submit() {
    let mut devnet = Devnet::start(1);
    devnet.require_credentials();
    for arguments in [
        "credential issue gateway --scope submit",
        "account open carl",
    ] {
        devnet.run_command(arguments).assert_exit(0);
    }
    devnet.write_file("gateway.toml", "credential = 'gateway.pem'");
    let payment = "--from alice --to bob --amount 1";
    let cancellation = format!("{payment} --deadline 2020-01-01T00:00:00Z");
    // The first use of the reference, and the exit codes of that and of the payment with an added UETR.
    let cases = [
        (payment, 0, 0),
        ("--from alice --to carl --amount 1", 0, 3),
        (&cancellation, 3, 3),
        // The credential may not read this holder.
        ("--from carl --to alice --amount 1", 0, 4),
    ];
    for (index, (first_use, first_exit_code, exit_code)) in cases.into_iter().enumerate() {
        let (reference, uetr) = (
            format!("--reference R-{index}"),
            format!("--uetr {}{index}", &UETR[..35]),
        );
        for (options, exit_code) in [
            (format!("{first_use} {reference}"), first_exit_code),
            (format!("{payment} {reference} {uetr}"), exit_code),
            (format!("{cancellation} {reference} {uetr}"), exit_code),
            (format!("{payment} {reference}"), exit_code),
            (format!("{payment} {uetr}"), 4),
        ] {
            let output = devnet
                .run_command(&format!("pay {options} --json --config gateway.toml"))
                .assert_exit(exit_code);
            assert_eq!(
                output.parse_json()["reason"] == "withheld",
                exit_code == 4,
                "{options}"
            );
        }
    }
    assert_eq!(devnet.read_balance("bob"), "1000001.00");
}

#[test]
fn an_unchanged_resending_renews_its_ids_once_a_day() {
    let mut devnet = Devnet::start_with_retention(1, 3);
    let payment = format!("pay --from alice --to bob --amount 10 --uetr {UETR} --business-date");
    let unchanged = format!("{payment} {}", devnet.get_today());
    devnet.run_command(&unchanged).assert_exit(0);
    devnet.advance_days(3);
    for _ in 0..3 {
        (devnet.run_command(&unchanged).assert_exit(0)).assert_contains("first attempt");
    }
    let log = devnet.run_command("log --transactions").assert_exit(0);
    assert_eq!(log.stdout.matches("  duplicate").count(), 1);

    // The ids of the last sending are in force through this day.
    devnet.advance_days(3);
    devnet.run_command(&unchanged).assert_exit(0);
    (devnet.run_command(&format!("{payment} {}", devnet.get_today()))).assert_exit(4);
    assert_eq!(devnet.read_balance("bob"), "1000010.00");
}

#[test]
fn a_resending_after_its_deadline_renews_its_ids() {
    let mut devnet = Devnet::start_with_retention(1, 2);
    let payment = format!("pay --from alice --to bob --amount 10 --uetr {UETR} --business-date");
    let today = devnet.get_today();
    let unchanged = format!(
        "{payment} {today} --deadline {}T00:00:00Z",
        today.add_days(1)
    );
    devnet.run_command(&unchanged).assert_exit(0);
    devnet.advance_days(2);
    (devnet.run_command(&unchanged).assert_exit(0)).assert_contains("first attempt");
    devnet.advance_days(1);
    (devnet.run_command(&format!("{payment} {}", devnet.get_today()))).assert_exit(4);
    assert_eq!(devnet.read_balance("bob"), "1000010.00");
}

#[test]
fn lookup_states_an_absence_only_for_the_days_that_the_network_remembers() {
    let mut devnet = Devnet::start_with_retention(1, 1);
    let first_day = devnet.get_today();
    let payment = "pay --from alice --to bob --amount 10 --reference INV-1 --business-date";
    (devnet.run_command(&format!("{payment} {first_day}"))).assert_exit(0);
    devnet.advance_days(3);
    for window in ["30", "unlimited"] {
        let (directory, members) = (devnet.get_directory(), [("member-0", "client.toml".into())]);
        let options = format!("--set id_retention_days={window}");
        submit_change(directory, &prepare_change(directory, &options, &members));
        (devnet.run_command("lookup --payer alice --reference INV-1"))
            .assert_exit(4)
            .assert_contains(&format!("since {}", first_day.add_days(2)));
    }
    (devnet.run_command("payment recall --from alice --reference INV-1 --reason DUPL --id R-1"))
        .assert_exit(1)
        .assert_contains(&format!("since {}", first_day.add_days(2)));
}

#[test]
fn a_uuid_of_another_version_is_one_id_in_each_common_encoding() {
    const UUID: &str = "018f6b2e-7c3a-7d4e-9a1b-2c3d4e5f6a7b";
    let devnet = Devnet::start(1);
    let payment = "pay --from alice --to bob --amount 10 --reference";
    (devnet.run_command(&format!("{payment} {UUID}"))).assert_exit(0);
    for text in [UUID.to_uppercase(), UUID.replace('-', "")] {
        (devnet.run_command(&format!("lookup --payer alice --reference {text}"))).assert_exit(0);
        let exit_code = devnet.run_command(&format!("{payment} {text}")).exit_code;
        assert!(matches!(exit_code, Some(0 | 4)), "exit code {exit_code:?}");
    }
    assert_eq!(devnet.read_balance("bob"), "1000010.00");
}

#[test]
fn a_uuid_of_another_version_is_one_id_whichever_encoding_comes_first() {
    let mut devnet = Devnet::start(1);
    // Both encodings, and whether a lookup of the second finds the first.
    let cases = [
        (
            "{018F6B2E-7C3A-7D4E-9A1B-2C3D4E5F6A70}",
            "{018f6b2e-7c3a-7d4e-9a1b-2c3d4e5f6a70}",
            true,
        ),
        (
            "urn:uuid:018f6b2e-7c3a-7d4e-9a1b-2c3d4e5f6a71",
            "018f6b2e7c3a7d4e9a1b2c3d4e5f6a71",
            true,
        ),
        (
            "018F6b2e-7c3a-7d4e-9a1b-2c3d4e5f6a72",
            "018f6b2e-7c3a-7d4e-9a1b-2c3d4e5f6a72",
            false,
        ),
        (
            "{018f6b2e7c3a7d4e9a1b2c3d4e5f6a73}",
            "urn:uuid:018F6b2e7c3a7d4e9a1b2c3d4e5f6a73",
            false,
        ),
    ];
    let payment = "pay --from alice --to bob --amount 10 --reference";
    for (first, _, _) in cases {
        (devnet.run_command(&format!("{payment} {first}"))).assert_exit(0);
    }
    devnet.restart_network();
    for (_, second, is_found) in cases {
        if is_found {
            (devnet.run_command(&format!("lookup --payer alice --reference {second}")))
                .assert_exit(0);
        }
        (devnet
            .run_command(&format!("{payment} {second}"))
            .assert_exit(0))
        .assert_contains("first attempt");
    }
    assert_eq!(devnet.read_balance("bob"), "1000040.00");
    devnet.process.stop_with(Signal::TERM);
    (devnet.run_command("audit --genesis genesis.toml validator-0")).assert_exit(0);
}

#[test]
fn a_lookup_gives_no_final_status_while_the_ids_end_before_the_date() {
    let mut devnet = Devnet::start_with_retention(1, 1);
    let pay = |devnet: &Devnet, date: vatrena_types::Day| {
        devnet.run_command(&format!(
            "pay --from alice --to bob --amount 1 --uetr {UETR} --business-date {date}"
        ))
    };
    let first_date = devnet.get_today();
    pay(&devnet, first_date).assert_exit(0);
    devnet.advance_days(1);
    // Tomorrow the UETR is unused, and this date is due.
    (pay(&devnet, first_date.add_days(2)).assert_exit(1)).assert_contains("nothing was sent");

    let rows = format!(
        "payer,payee,amount,uetr,date\nalice,bob,7,{UETR},{}",
        devnet.get_today()
    );
    devnet.write_file("rows.csv", rows);
    std::fs::remove_file(devnet.get_directory().join("keys/alice.key")).unwrap();
    let output = devnet.run_command("pay-file rows.csv");
    assert!(matches!(output.exit_code, Some(1 | 4)), "{}", output.stdout);
}
