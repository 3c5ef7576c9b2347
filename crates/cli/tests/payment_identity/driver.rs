//! Runs the cases of a family on one network. Cases share files, and the amount tells which case moved money.

use std::collections::{BTreeMap, HashMap};
use std::sync::Mutex;

use crate::harness::Devnet;
use crate::oracle::{Interface, Report, Step, Submission};

const PROCESS_COUNT: usize = 6;
const MAX_FILE_ROWS: usize = 4_000;

pub struct Driver {
    devnet: Devnet,
    /// Whether each case has its own payers and files, since a sequence or a batch id can refuse a whole file.
    is_isolated: bool,
}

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
    pub fn start_network(is_isolated: bool) -> Self {
        let devnet = Devnet::start(3);
        (devnet.run_command("account open payee --member member-1")).assert_exit(0);
        Self {
            devnet,
            is_isolated,
        }
    }

    fn format_payer(&self, &(case_index, submission): &Row) -> String {
        let owner_index = if self.is_isolated { case_index } else { 0 };
        format!("payer{owner_index}x{}", submission.payer)
    }

    /// Returns the steps of each case.
    pub fn run_cases(&self, cases: &[Vec<Submission>]) -> Vec<Vec<Step>> {
        let list_rows = |step_index: usize| {
            Vec::from_iter(cases.iter().map(|case| case[step_index]).enumerate())
        };
        let mut payers = Vec::from_iter(
            ((0..cases[0].len()).flat_map(list_rows)).map(|row| self.format_payer(&row)),
        );
        payers.sort();
        payers.dedup();
        map_in_parallel(payers, |payer| {
            for arguments in [
                format!("account open {payer} --member member-0"),
                format!("issue {payer} --amount 1000000000000"),
            ] {
                self.devnet.run_command(&arguments).assert_exit(0);
            }
        });
        let (mut histories, mut credit_count) = (vec![Vec::new(); cases.len()], 0);
        for step_index in 0..cases[0].len() {
            let rows = list_rows(step_index);
            let reports = self.submit_rows(&rows, step_index);
            let mut credits = self.read_credits().split_off(credit_count);
            credit_count += credits.len();
            credits.sort();
            let mut moved_count = 0;
            for row @ (case_index, submission) in rows {
                let credit = (self.format_payer(&row), format_amount(&row));
                let has_moved = credits.binary_search(&credit).is_ok();
                moved_count += usize::from(has_moved);
                histories[case_index].push(Step {
                    submission,
                    report: reports[&case_index],
                    has_moved,
                });
            }
            assert_eq!(moved_count, credits.len(), "a credit has no submission");
        }
        histories
    }

    /// Returns the payer and the amount of each credit of the payee, in the order of the log.
    fn read_credits(&self) -> Vec<(String, String)> {
        let statement = self.devnet.run_command("statement payee").assert_exit(0);
        let records = csv::Reader::from_reader(statement.stdout.as_bytes()).into_records();
        (records.map(Result::unwrap))
            .map(|record| (record[3].to_owned(), record[4].to_owned()))
            .collect()
    }

    fn submit_rows(&self, rows: &[Row], step_index: usize) -> HashMap<usize, Report> {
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
            let reports = match rows[0].1.interface {
                Interface::Pacs008 => self.submit_message(rows, step_index),
                Interface::Csv => self.submit_csv(rows),
                Interface::Command => vec![self.submit_command(&rows[0])],
            };
            assert_eq!(reports.len(), rows.len());
            Vec::from_iter(rows.iter().map(|row| row.0).zip(reports))
        });
        reports.into_iter().flatten().collect()
    }

    /// Returns the report, or `None` if the file is refused for its batch id or a sequence.
    fn pay_file(&self, rows: &[Row], text: &str, options: &str) -> Option<String> {
        let name = format!("input-{}", rows[0].0);
        self.devnet.write_file(&name, text);
        let arguments = format!("pay-file {name} --report {name}.report {options}");
        let output = self.devnet.run_command(&arguments);
        if matches!(output.exit_code, Some(0 | 3)) {
            return Some(self.devnet.read_file(&format!("{name}.report")));
        }
        output.assert_exit(1).assert_contains("already used");
        None
    }

    fn submit_message(&self, rows: &[Row], step_index: usize) -> Vec<Report> {
        let message_id = match rows[0].1.batch_id {
            0 => format!("STEP{step_index}"),
            batch_id => format!("BATCH{batch_id}"),
        };
        let transactions = String::from_iter(rows.iter().map(|row| {
            let names = ["UETR", "TxId", "EndToEndId", "InstrId", ""];
            format!(
                "<CdtTrfTxInf><PmtId>{}</PmtId><IntrBkSttlmAmt Ccy=\"EUR\">{}</IntrBkSttlmAmt>\
                 <IntrBkSttlmDt>2024-01-0{}</IntrBkSttlmDt>\
                 <DbtrAcct><Id><Othr><Id>{}</Id></Othr></Id></DbtrAcct>\
                 <CdtrAcct><Id><Othr><Id>payee</Id></Othr></Id></CdtrAcct></CdtTrfTxInf>\n",
                join_ids(row, names, |name, id| format!("<{name}>{id}</{name}>")),
                format_amount(row),
                row.1.date,
                self.format_payer(row),
            )
        }));
        let text = format!(
            "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\"><FIToFICstmrCdtTrf>\
             <GrpHdr><MsgId>{message_id}</MsgId><CreDtTm>2024-01-01T05:00:00Z</CreDtTm>\
             <NbOfTxs>{}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>\n\
             {transactions}</FIToFICstmrCdtTrf></Document>",
            rows.len()
        );
        let report = self.pay_file(rows, &text, "").unwrap();
        let parse_status = |text: &str| match &text[..4] {
            "ACSC" => Report::Settled,
            "RJCT" => Report::Rejected,
            _ => Report::Withheld,
        };
        report.split("<TxSts>").skip(1).map(parse_status).collect()
    }

    fn submit_csv(&self, rows: &[Row]) -> Vec<Report> {
        let names = ["uetr", "payment_id", "end_to_end_id", "", "sequence"];
        let headings = join_ids(&rows[0], names, |name, _| format!(",{name}"));
        let lines = String::from_iter(rows.iter().map(|row| {
            let ids = join_ids(row, names, |_, id| format!(",{id}"));
            let (payer, amount) = (self.format_payer(row), format_amount(row));
            format!("{payer},payee,{amount},2024-01-0{}{ids}\n", row.1.date)
        }));
        let owner_index = if self.is_isolated { rows[0].0 } else { 0 };
        let options = match rows[0].1.batch_id {
            0 => String::new(),
            batch_id => format!("--batch-id batch{owner_index}x{batch_id}"),
        };
        let text = format!("payer,payee,amount,date{headings}\n{lines}");
        let Some(report) = self.pay_file(rows, &text, &options) else {
            return vec![Report::Withheld; rows.len()];
        };
        let records = csv::Reader::from_reader(report.as_bytes()).into_records();
        let parse_status = |record: csv::StringRecord| match &record[1] {
            "settled" => Report::Settled,
            "duplicate" if record[2].contains("may be") => Report::Withheld,
            _ => Report::Rejected,
        };
        records.map(Result::unwrap).map(parse_status).collect()
    }

    fn submit_command(&self, row: &Row) -> Report {
        let names = ["uetr", "reference", "end-to-end-id", "", "sequence"];
        let output = self.devnet.run_command(&format!(
            "pay --from {} --to payee --amount {}{}",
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
