//! Runs the cases of a family on one network. Cases share files, and the amount tells which case moved money.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Mutex;

use crate::cases::{Environment, Family};
use crate::harness::Devnet;
use crate::oracle::{Interface, RETENTION_DAYS, Report, Step, Submission};

const PROCESS_COUNT: usize = 6;
const MAX_FILE_ROWS: usize = 4_000;

pub struct Driver {
    devnet: Devnet,
    /// Whether each case has its own payers and files, since a sequence or a batch id can refuse a whole file.
    is_isolated: bool,
    environment: Environment,
    step_count: usize,
}

/// The reports of a run, and of the dry run before it.
type Reports = (Report, Option<Report>);

/// A submission with the index of its case.
type Row = (usize, Submission);

fn map_in_parallel<I: Send, O: Send>(inputs: Vec<I>, convert: impl Fn(I) -> O + Sync) -> Vec<O> {
    let (inputs, outputs) = (Mutex::new(inputs), Mutex::new(Vec::new()));
    let take_input = || inputs.lock().unwrap().pop();
    std::thread::scope(|scope| {
        for _ in 0..PROCESS_COUNT {
            scope.spawn(|| {
                while let Some(output) = take_input().map(&convert) {
                    outputs.lock().unwrap().push(output);
                }
            });
        }
    });
    outputs.into_inner().unwrap()
}

fn format_amount(&(case_index, submission): &Row) -> String {
    format!("{}.0{}", case_index + 1, submission.amount)
}

/// Returns the UETR, the reference, the end-to-end id, the instruction id and the sequence.
fn format_ids(&(case_index, submission): &Row) -> [Option<String>; 5] {
    [
        (
            submission.uetr,
            format!("00000000-0000-4000-8000-{case_index:011}"),
        ),
        (submission.reference, format!("TX{case_index}X")),
        (submission.end_to_end_id, format!("EE{case_index}X")),
        (submission.instruction_id, format!("IN{case_index}X")),
        (submission.sequence, String::new()),
    ]
    .map(|(value, prefix)| (value != 0).then(|| format!("{prefix}{value}")))
}

/// Joins the present ids of `row` whose entry in `names` is not empty.
fn join_ids(row: &Row, names: [&str; 5], format_id: fn(&str, &str) -> String) -> String {
    let ids = names.into_iter().zip(format_ids(row));
    (ids.filter(|(name, _)| !name.is_empty()))
        .filter_map(|(name, id)| Some(format_id(name, &id?)))
        .collect()
}

impl Driver {
    pub fn start_network(family: &Family) -> Self {
        let devnet = match family.environment {
            Environment::Retention(_) => Devnet::start_with_retention(3, RETENTION_DAYS),
            _ => Devnet::start(3),
        };
        (devnet.run_command("account open payee --member member-1")).assert_exit(0);
        for (name, scopes) in [("file", "submit,read-own"), ("command", "submit")] {
            let mut config = String::new();
            if family.environment == Environment::Scopes {
                let arguments =
                    format!("credential issue {name} --member member-0 --scope {scopes}");
                devnet.run_command(&arguments).assert_exit(0);
                config = format!("credential = \"{name}.pem\"");
            }
            devnet.write_file(&format!("{name}.toml"), config);
        }
        Self {
            devnet,
            is_isolated: family.is_isolated(),
            environment: family.environment,
            step_count: family.step_count,
        }
    }

    /// Returns a bit for each step during which the payers of a case are frozen.
    fn get_frozen_steps(&self, case_index: usize) -> usize {
        match self.environment {
            Environment::FrozenPayers => case_index % (1 << self.step_count),
            _ => 0,
        }
    }

    fn format_payer(&self, &(case_index, submission): &Row) -> String {
        let owner_index = match self.is_isolated {
            true => case_index,
            false => self.get_frozen_steps(case_index),
        };
        format!("payer{owner_index}x{}", submission.payer)
    }

    fn format_date(&self, submission: &Submission) -> String {
        match self.environment {
            Environment::Retention(_) => self.devnet.get_today().to_string(),
            _ => format!("2024-01-0{}", submission.date),
        }
    }

    /// Runs each of `commands` once for each distinct payer of `rows`, whose name replaces `PAYER`.
    fn run_for_payers<'a>(&self, rows: impl Iterator<Item = &'a Row>, commands: &[&str]) {
        let payers = BTreeSet::from_iter(rows.map(|row| self.format_payer(row)));
        map_in_parallel(Vec::from_iter(payers), |payer| {
            for command in commands {
                (self.devnet.run_command(&command.replace("PAYER", &payer))).assert_exit(0);
            }
        });
    }

    /// Returns the steps of each case.
    pub fn run_cases(&mut self, cases: &[Vec<Submission>]) -> Vec<Vec<Step>> {
        let steps = Vec::from_iter((0..self.step_count).map(|step_index| {
            let rows = cases.iter().map(|case| case[step_index]).enumerate();
            (step_index, Vec::from_iter(rows))
        }));
        self.run_for_payers(
            steps.iter().flat_map(|(_, rows)| rows),
            &[
                "account open PAYER --member member-0",
                "issue PAYER --amount 1000000000000",
            ],
        );
        let (mut histories, mut credit_count, mut day) = (vec![Vec::new(); cases.len()], 0, None);
        let is_concurrent = |_: &_, (step_index, _): &(usize, _)| *step_index + 1 == steps.len();
        let is_race = self.environment == Environment::Race;
        for group in steps.chunk_by(|first, second| is_race && is_concurrent(first, second)) {
            let (first_index, first_rows) = &group[0];
            if let Environment::Retention(day_counts) = self.environment {
                self.devnet.advance_days(day_counts[*first_index]);
                *day.get_or_insert(0) += day_counts[*first_index];
            }
            let is_frozen = |row: &Row| self.get_frozen_steps(row.0) >> first_index & 1 == 1;
            let frozen_rows = first_rows.iter().filter(|row| is_frozen(row));
            self.run_for_payers(frozen_rows.clone(), &["account freeze PAYER"]);
            let reports: HashMap<_, _> = HashMap::from_iter(map_in_parallel(
                Vec::from_iter(group),
                |(step_index, rows)| (*step_index, self.submit_rows(rows, *step_index)),
            ));
            self.run_for_payers(frozen_rows, &["account unfreeze PAYER"]);
            let credits = self.read_credits().split_off(credit_count);
            credit_count += credits.len();
            let mut unmatched = BTreeMap::<_, usize>::new();
            for credit in credits {
                *unmatched.entry(credit).or_default() += 1;
            }
            for (step_index, rows) in group {
                for row @ &(case_index, submission) in rows {
                    let source = is_race.then(|| format!("STEP{step_index}"));
                    let count =
                        unmatched.get_mut(&(self.format_payer(row), format_amount(row), source));
                    let (report, dry_run_report) = reports[step_index][&case_index];
                    histories[case_index].push(Step {
                        submission,
                        report,
                        has_moved: count.map(|count| *count -= 1).is_some(),
                        is_frozen: is_frozen(row),
                        dry_run_report,
                        day,
                    });
                }
            }
            assert!(
                unmatched.values().all(|&count| count == 0),
                "a credit has no submission"
            );
        }
        histories
    }

    /// Returns the payer, the amount and, in a race, the `MsgId` of each credit of the payee, in the order of the log.
    fn read_credits(&self) -> Vec<(String, String, Option<String>)> {
        // The submissions have other configurations, so this client first makes a later block of its own.
        (self.devnet.run_command("issue alice --amount 1")).assert_exit(0);
        let statement = self.devnet.run_command("statement payee").assert_exit(0);
        let records = csv::Reader::from_reader(statement.stdout.as_bytes()).into_records();
        let parse_credit = |record: csv::StringRecord| {
            let message_id = (record[16].split(' ')).find(|word| word.starts_with("STEP"));
            let source = message_id.filter(|_| self.environment == Environment::Race);
            (
                record[3].to_owned(),
                record[4].to_owned(),
                source.map(str::to_owned),
            )
        };
        records.map(Result::unwrap).map(parse_credit).collect()
    }

    fn submit_rows(&self, rows: &[Row], step_index: usize) -> HashMap<usize, Reports> {
        let mut groups = BTreeMap::<_, Vec<Row>>::new();
        for &row @ (case_index, submission) in rows {
            let has_own_process = self.is_isolated || submission.interface == Interface::Command;
            let columns = (submission.interface == Interface::Csv)
                .then(|| format_ids(&row).map(|id| id.is_some()));
            let owner_index = has_own_process.then_some(case_index);
            let key = (
                submission.interface,
                submission.batch_id,
                columns,
                owner_index,
            );
            groups.entry(key).or_default().push(row);
        }
        let files = groups.values().flat_map(|rows| rows.chunks(MAX_FILE_ROWS));
        let reports = map_in_parallel(files.collect(), |rows| {
            let submit_file = |options| match rows[0].1.interface {
                Interface::Pacs008 => self.submit_message(rows, step_index, options),
                _ => self.submit_csv(rows, step_index, options),
            };
            let reports = match (rows[0].1.interface, self.environment) {
                (Interface::Command, _) => vec![(self.submit_command(&rows[0]), None)],
                (_, Environment::Race) => {
                    Vec::from_iter(submit_file("").into_iter().map(|report| (report, None)))
                }
                _ => {
                    let dry_run_reports = submit_file("--dry-run").into_iter().map(Some);
                    submit_file("").into_iter().zip(dry_run_reports).collect()
                }
            };
            assert_eq!(reports.len(), rows.len());
            Vec::from_iter(rows.iter().map(|row| row.0).zip(reports))
        });
        reports.into_iter().flatten().collect()
    }

    /// Returns the report, or `None` if the file is refused for its batch id or a sequence.
    fn pay_file(
        &self,
        rows: &[Row],
        step_index: usize,
        text: &str,
        options: &str,
    ) -> Option<String> {
        let name = format!("input-{step_index}-{}", rows[0].0);
        self.devnet.write_file(&name, text);
        let arguments =
            format!("pay-file {name} --config file.toml --report {name}.report {options}");
        let output = self.devnet.run_command(&arguments);
        if matches!(output.exit_code, Some(0 | 3)) {
            return Some(self.devnet.read_file(&format!("{name}.report")));
        }
        output.assert_exit(1).assert_contains("already used");
        None
    }

    fn submit_message(&self, rows: &[Row], step_index: usize, options: &str) -> Vec<Report> {
        let message_id = match rows[0].1.batch_id {
            0 => format!("STEP{step_index}"),
            batch_id => format!("BATCH{batch_id}"),
        };
        let transactions = String::from_iter(rows.iter().map(|row| {
            let names = ["UETR", "TxId", "EndToEndId", "InstrId", ""];
            format!(
                "<CdtTrfTxInf><PmtId>{}</PmtId><IntrBkSttlmAmt Ccy=\"EUR\">{}</IntrBkSttlmAmt>\
                 <IntrBkSttlmDt>{}</IntrBkSttlmDt>\
                 <DbtrAcct><Id><Othr><Id>{}</Id></Othr></Id></DbtrAcct>\
                 <CdtrAcct><Id><Othr><Id>payee</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>\n",
                join_ids(row, names, |name, id| format!("<{name}>{id}</{name}>")),
                format_amount(row),
                self.format_date(&row.1),
                self.format_payer(row),
            )
        }));
        let creation_date = self.format_date(&Submission {
            date: 1,
            ..rows[0].1
        });
        let text = format!(
            "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\"><FIToFICstmrCdtTrf>\
             <GrpHdr><MsgId>{message_id}</MsgId><CreDtTm>{creation_date}T05:00:00Z</CreDtTm>\
             <NbOfTxs>{}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>\n\
             {transactions}</FIToFICstmrCdtTrf></Document>",
            rows.len()
        );
        let report = self.pay_file(rows, step_index, &text, options).unwrap();
        let parse_status = |text: &str| match &text[..4] {
            "ACSC" => Report::Settled,
            "RJCT" => Report::Rejected,
            _ if text.contains("AM05") => Report::Withheld,
            // A dry run would send it.
            _ => Report::Settled,
        };
        report.split("<TxSts>").skip(1).map(parse_status).collect()
    }

    fn submit_csv(&self, rows: &[Row], step_index: usize, options: &str) -> Vec<Report> {
        let names = ["uetr", "payment_id", "end_to_end_id", "", "sequence"];
        let headings = join_ids(&rows[0], names, |name, _| format!(",{name}"));
        let lines = String::from_iter(rows.iter().map(|row| {
            let ids = join_ids(row, names, |_, id| format!(",{id}"));
            let (payer, amount) = (self.format_payer(row), format_amount(row));
            format!("{payer},payee,{amount},{}{ids}\n", self.format_date(&row.1))
        }));
        let owner_index = if self.is_isolated { rows[0].0 } else { 0 };
        let options = match rows[0].1.batch_id {
            0 => options.to_owned(),
            batch_id => format!("{options} --batch-id batch{owner_index}x{batch_id}"),
        };
        let text = format!("payer,payee,amount,date{headings}\n{lines}");
        let Some(report) = self.pay_file(rows, step_index, &text, &options) else {
            return vec![Report::Withheld; rows.len()];
        };
        let records = csv::Reader::from_reader(report.as_bytes()).into_records();
        let parse_status = |record: csv::StringRecord| match &record[1] {
            "settled" | "not_sent" => Report::Settled,
            "duplicate" if record[2].contains("may be") => Report::Withheld,
            _ => Report::Rejected,
        };
        records.map(Result::unwrap).map(parse_status).collect()
    }

    fn submit_command(&self, row: &Row) -> Report {
        let names = ["uetr", "reference", "end-to-end-id", "", "sequence"];
        let output = self.devnet.run_command(&format!(
            "pay --config command.toml --from {} --to payee --amount {}{}",
            self.format_payer(row),
            format_amount(row),
            join_ids(row, names, |name, id| format!(" --{name} {id}")),
        ));
        match output.exit_code {
            Some(0) => Report::Settled,
            Some(3) => Report::Rejected,
            _ => {
                (output.assert_exit(4)).assert_contains("this attempt has no effect");
                Report::Withheld
            }
        }
    }
}
