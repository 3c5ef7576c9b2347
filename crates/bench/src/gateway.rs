//! Open-loop load on the first two gateways of a running `vatrena devnet --gateways`.
//!
//! Each bank pays the other with single messages, reads its own messages, and accepts instant payments. A
//! client of the library pays at a low rate meanwhile, so that the difference is what a gateway adds. The third bank
//! can send credits in bulk to the second, which books them more slowly.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use futures_util::future::try_join_all;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use vatrena_client::{Client, ClientGroup, ClientOptions};
use vatrena_gateway::hub_client::{
    ExamplePayment, GatewayEndpoint, HubClient, find_element_text, format_answer,
};
use vatrena_keys::SigningKey;
use vatrena_sender::{Payment, Sender, Status, Transfer};
use vatrena_types::{Genesis, PaymentDetails, Uetr};

const PROBES_PER_S: u64 = 200;
/// How long the readers may take for the last messages.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
const BULK_MESSAGE_TRANSACTIONS: u64 = 1_000;
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct GatewayOptions {
    /// The directory of the devnet
    #[arg(long)]
    dir: PathBuf,
    /// The payments that each of the two banks sends per second
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u64).range(1..))]
    rate: u64,
    /// The measured seconds
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    duration_s: u64,
    /// The seconds of load before the measurement
    #[arg(long, default_value_t = 5)]
    warmup_s: u64,
    /// Send instant payments, each of which the other bank answers
    #[arg(long)]
    instant: bool,
    /// The credits that the third bank sends to the second per second, in thousands
    #[arg(long, default_value_t = 0, requires = "instant")]
    bulk_thousands: u64,
    /// The credits that the second bank books per second
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u64).range(1..))]
    booking_rate: u64,
    /// The HTTP/2 connections of each bank
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    connections: u16,
    /// The parallel readers of each bank
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=64))]
    partitions: u8,
}

struct Run {
    options: GatewayOptions,
    /// Makes the ids of this run unique.
    id_prefix: String,
    started_at: Instant,
    statistics: Mutex<Statistics>,
}

struct Statistics {
    /// In microseconds from the scheduled time: until the final status, until the other hub has the message, and of the library.
    latencies: [Histogram<u64>; 3],
    /// For each bank and payment, whether it has settled and how often it was delivered.
    payments: [Vec<(bool, u8)>; 2],
    /// The final statuses that have arrived within the measured seconds.
    settled_count: u64,
    failure_counts: HashMap<String, u64>,
    bulk_settled_count: usize,
    bulk_booked_count: usize,
}

struct Bank {
    index: usize,
    bic: String,
    other_bic: String,
    connections: Vec<HubClient>,
    pid: i32,
}

impl Bank {
    async fn open_connections(
        options: &GatewayOptions,
        endpoints: &[GatewayEndpoint],
        index: usize,
    ) -> Result<Arc<Self>> {
        let connections = (0..options.connections)
            .map(|_| HubClient::open_connection(&endpoints[index], &options.dir));
        Ok(Arc::new(Self {
            index,
            bic: endpoints[index].bic.clone(),
            other_bic: endpoints[usize::from(index != 1)].bic.clone(),
            connections: try_join_all(connections).await?,
            pid: read_to_string(options.dir.join(format!("gateway-{index}/gateway.pid")))?
                .trim()
                .parse()?,
        }))
    }

    fn select_connection(&self, serial: u64) -> &HubClient {
        &self.connections[serial as usize % self.connections.len()]
    }

    /// Returns the gateway's CPU seconds, and its peak resident memory in KiB.
    fn read_usage(&self) -> Result<(f64, u64)> {
        let process = procfs::process::Process::new(self.pid)?;
        let stat = process.stat()?;
        Ok((
            (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
            process.status()?.vmhwm.unwrap_or(0),
        ))
    }
}

impl Run {
    fn compute_time(&self, serial: u64, rate: u64) -> Instant {
        self.started_at + Duration::from_secs_f64(serial as f64 / rate as f64)
    }

    fn record_latency(&self, statistics: &mut Statistics, index: usize, scheduled_at: Instant) {
        if scheduled_at >= self.started_at + Duration::from_secs(self.options.warmup_s) {
            statistics.latencies[index]
                .saturating_record(scheduled_at.elapsed().as_micros() as u64);
        }
    }

    /// Returns whether `result` is a report with `ACSC`, and otherwise counts its cause.
    fn check_report(&self, result: Result<String>) -> bool {
        let cause = match result {
            Ok(report) if find_element_text(&report, "TxSts") == Some("ACSC") => return true,
            Ok(report) => ["TxSts", "Cd"]
                .map(|name| find_element_text(&report, name).unwrap_or_default())
                .join(" "),
            Err(error) => format!("{error:.80}"),
        };
        *self
            .statistics
            .lock()
            .failure_counts
            .entry(cause)
            .or_default() += 1;
        false
    }

    /// Starts `rate` tasks per second, and waits for all of them.
    async fn run_schedule<F: Future<Output = ()> + Send + 'static>(
        &self,
        rate: u64,
        create_task: impl Fn(u64, Instant) -> F,
    ) {
        let mut tasks = JoinSet::new();
        for serial in 0..rate * (self.options.warmup_s + self.options.duration_s) {
            let scheduled_at = self.compute_time(serial, rate);
            if scheduled_at > Instant::now() {
                sleep_until(scheduled_at).await;
            }
            tasks.spawn(create_task(serial, scheduled_at));
            while tasks.try_join_next().is_some() {}
        }
        tasks.join_all().await;
    }

    async fn send_payment(self: Arc<Self>, bank: Arc<Bank>, serial: u64, scheduled_at: Instant) {
        let payment = ExamplePayment {
            transaction_id: &format!("{}{serial}", self.id_prefix),
            debtor_bic: &bank.bic,
            creditor_bic: &bank.other_bic,
            amount: "0.01",
            is_instant: self.options.instant,
        };
        if self.check_report(
            bank.select_connection(serial)
                .post_message(payment.format_message())
                .await,
        ) {
            let mut statistics = self.statistics.lock();
            statistics.payments[bank.index][serial as usize].0 = true;
            let measured_s = self
                .started_at
                .elapsed()
                .as_secs()
                .checked_sub(self.options.warmup_s);
            statistics.settled_count +=
                u64::from(measured_s.is_some_and(|seconds| seconds < self.options.duration_s));
            self.record_latency(&mut statistics, 0, scheduled_at);
        }
    }

    async fn read_messages(
        self: Arc<Self>,
        bank: Arc<Bank>,
        partition: u8,
        mut cursor: String,
    ) -> Result<()> {
        let connection = bank.select_connection(partition.into());
        let stream = if self.options.instant {
            "instant"
        } else {
            "ordinary"
        };
        loop {
            let page = connection
                .get_messages(&format!(
                    "cursor={cursor}&wait_s=10&stream={stream}&partition={partition}/{}",
                    self.options.partitions
                ))
                .await?;
            cursor = page.next_cursor;
            for message in page
                .messages
                .iter()
                .filter(|message| message.message_type == "pacs.008")
            {
                let id = find_element_text(&message.xml, "TxId").unwrap_or_default();
                let Some(serial) = id
                    .strip_prefix(&self.id_prefix)
                    .and_then(|text| text.parse::<u64>().ok())
                else {
                    continue;
                };
                if self.options.instant {
                    let (run, bank, answer) = (
                        self.clone(),
                        bank.clone(),
                        format_answer(id, &bank.other_bic, None),
                    );
                    tokio::spawn(async move {
                        run.check_report(bank.select_connection(serial).post_message(answer).await)
                    });
                }
                let mut statistics = self.statistics.lock();
                statistics.payments[1 - bank.index][serial as usize].1 += 1;
                self.record_latency(
                    &mut statistics,
                    1,
                    self.compute_time(serial, self.options.rate),
                );
            }
        }
    }

    async fn send_bulk_message(self: Arc<Self>, bank: Arc<Bank>, serial: u64) {
        let payment = ExamplePayment {
            transaction_id: &format!("B{}{serial}-#", self.id_prefix),
            debtor_bic: &bank.bic,
            creditor_bic: &bank.other_bic,
            amount: "0.01",
            is_instant: false,
        };
        let message = payment.format_bulk_message(BULK_MESSAGE_TRANSACTIONS);
        let result = bank.select_connection(serial).post_message(message).await;
        let settled_count =
            (result.as_ref()).map_or(0, |report| report.matches("<TxSts>ACSC<").count());
        self.check_report(result);
        self.statistics.lock().bulk_settled_count += settled_count;
    }

    async fn book_credits(self: Arc<Self>, bank: Arc<Bank>, mut cursor: String) -> Result<()> {
        let connection = bank.connections.last().expect("a bank has a connection");
        loop {
            let query = format!("cursor={cursor}&wait_s=10&stream=ordinary");
            let (started_at, page) = (Instant::now(), connection.get_messages(&query).await?);
            let booking_s = page.messages.len() as f64 / self.options.booking_rate as f64;
            sleep_until(started_at + Duration::from_secs_f64(booking_s)).await;
            self.statistics.lock().bulk_booked_count += page.messages.len();
            cursor = page.next_cursor;
        }
    }

    async fn send_probe(
        self: Arc<Self>,
        sender: Sender,
        key: SigningKey,
        transfer: Transfer,
        scheduled_at: Instant,
    ) {
        let details = PaymentDetails {
            uetr: Some(Uetr::from_random_bytes(rand::random())),
            ..PaymentDetails::default()
        };
        match sender
            .send_payment(&Payment::new(transfer, details, ""), &key)
            .await
        {
            Ok(decision) if decision.status == Status::Settled => {
                self.record_latency(&mut self.statistics.lock(), 2, scheduled_at)
            }
            result => {
                _ = self.check_report(Err(anyhow::anyhow!(
                    "probe: {:?}",
                    result.map(|decision| decision.status)
                )))
            }
        }
    }

    /// Counts the settled payments that were not delivered, and the payments that were delivered twice.
    fn count_violations(&self) -> usize {
        let statistics = self.statistics.lock();
        let payments = statistics.payments.iter().flatten();
        payments
            .filter(|&&(is_settled, delivery_count)| {
                delivery_count > 1 || is_settled && delivery_count == 0
            })
            .count()
    }
}

fn create_client(directory: &Path) -> Result<Client> {
    let genesis = Genesis::parse_toml(&read_to_string(directory.join("genesis.toml"))?)?;
    Ok(ClientGroup::new(&genesis).create_client(ClientOptions::default()))
}

fn summarize_latencies(histogram: &Histogram<u64>) -> Value {
    let [p50, p99, max] =
        [0.5, 0.99, 1.0].map(|quantile| histogram.value_at_quantile(quantile) as f64 / 1e3);
    json!({ "count": histogram.len(), "p50_ms": p50, "p99_ms": p99, "max_ms": max })
}

/// Returns the report. Its `violation_count` must be 0.
pub async fn run_load(options: GatewayOptions) -> Result<Value> {
    let path = options.dir.join("gateways.json");
    let text = read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let endpoints: Vec<GatewayEndpoint> = serde_json::from_str(&text)?;
    let bank_count = if options.bulk_thousands > 0 { 3 } else { 2 };
    ensure!(
        endpoints.len() >= bank_count,
        "the devnet has {} gateways, expected at least {bank_count}",
        endpoints.len()
    );
    let banks = try_join_all(
        (0..bank_count).map(|index| Bank::open_connections(&options, &endpoints, index)),
    )
    .await?;
    let cursor = banks[0].connections[0]
        .get_messages("cursor=latest")
        .await?
        .next_cursor;
    let (sender, key) = (
        Sender::new(create_client(&options.dir)?),
        SigningKey::read_file(&options.dir.join("keys/alice.key"))?,
    );
    let transfer = Transfer {
        payer: "alice".parse()?,
        payee: "bob".parse()?,
        currency: "EUR".parse()?,
        amount: 1,
    };
    let (rate, warmup, duration) = (
        options.rate,
        Duration::from_secs(options.warmup_s),
        Duration::from_secs(options.duration_s),
    );
    let histogram = Histogram::new_with_max(600_000_000, 3)?;
    let run = Arc::new(Run {
        id_prefix: format!("{:08x}-", rand::random::<u32>()),
        statistics: Mutex::new(Statistics {
            latencies: [(); 3].map(|()| histogram.clone()),
            payments: [(); 2]
                .map(|()| vec![(false, 0); (rate * (warmup + duration).as_secs()) as usize]),
            settled_count: 0,
            failure_counts: HashMap::default(),
            bulk_settled_count: 0,
            bulk_booked_count: 0,
        }),
        started_at: Instant::now(),
        options,
    });
    let (mut readers, mut senders) = (JoinSet::new(), JoinSet::new());
    if let [_, creditor, debtor] = &banks[..] {
        readers.spawn(run.clone().book_credits(creditor.clone(), cursor.clone()));
        let (run, bank) = (run.clone(), debtor.clone());
        senders.spawn(async move {
            let send_message = |serial, _| run.clone().send_bulk_message(bank.clone(), serial);
            (run.run_schedule(run.options.bulk_thousands, send_message)).await
        });
    }
    for bank in &banks[..2] {
        for partition in 0..run.options.partitions {
            readers.spawn(
                run.clone()
                    .read_messages(bank.clone(), partition, cursor.clone()),
            );
        }
        let (run, bank) = (run.clone(), bank.clone());
        senders.spawn(async move {
            run.run_schedule(rate, |serial, time| {
                run.clone().send_payment(bank.clone(), serial, time)
            })
            .await
        });
    }
    let probes = run.run_schedule(PROBES_PER_S, |_, time| {
        run.clone()
            .send_probe(sender.clone(), key.clone(), transfer, time)
    });
    let measure_cpu = async {
        sleep(warmup).await;
        let (start_s, _) = banks[0].read_usage()?;
        sleep(duration).await;
        anyhow::Ok((banks[0].read_usage()?.0 - start_s) / duration.as_secs_f64())
    };
    let (_, (), core_count) = tokio::join!(senders.join_all(), probes, measure_cpu);
    let deadline = Instant::now() + DRAIN_TIMEOUT;
    while run.count_violations() > 0 && Instant::now() < deadline {
        sleep(DRAIN_POLL_INTERVAL).await;
    }
    if let Some(result) = readers.try_join_next() {
        result?.context("a reader has failed")?;
    }
    let (violation_count, statistics) = (run.count_violations(), run.statistics.lock());
    let [status, delivery, library] = statistics.latencies.each_ref().map(summarize_latencies);
    Ok(json!({
        "offered_per_s": rate,
        "settled_per_s": statistics.settled_count / 2 / duration.as_secs(),
        "final_status": status,
        "delivery": delivery,
        "library": library,
        "gateway_cores": core_count?,
        "gateway_peak_mib": banks[0].read_usage()?.1 >> 10,
        "bulk_settled_count": statistics.bulk_settled_count,
        "bulk_booked_count": statistics.bulk_booked_count,
        "failure_counts": statistics.failure_counts,
        "violation_count": violation_count,
    }))
}
