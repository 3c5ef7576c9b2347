//! What an operator or an auditor can find out about the nodes: their status, their logs and their files.

use std::{num::NonZeroUsize, time::Duration};

use anyhow::{Context as _, Result, ensure};
use futures_util::{StreamExt as _, TryStreamExt as _};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::TcpStream,
};
use vatrena_bench::identity::format_account_id;
use vatrena_client::{Client, ClientGroup, ClientOptions, LogContent};
use vatrena_execution::audit::audit_log;
use vatrena_node::{
    control::Phase,
    operator::{FindingCode, StatusReport},
};
use vatrena_simulated_kernel::get_elapsed_time;
use vatrena_types::{AccountId, FeedSubject, Genesis, Height, MemberStatus, SavedCursor};

use crate::{
    checker::{Block, Log},
    cluster::Cluster,
    network::{
        ACCOUNT_COUNT, OPERATOR_PORT, connect_group, create_runtime, get_node_directory,
        get_node_host, run_on_host,
    },
};

/// Exceeds the halt of 66 s that can follow long stalls of a quorum.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
pub const POLL_INTERVAL: Duration = Duration::from_millis(250);
const CONCURRENT_LOOKUP_COUNT: usize = 16;
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// A node makes its indexes durable about once a second, and an audit reads only those.
const CHECKPOINT_DELAY: Duration = Duration::from_secs(2);

async fn fetch_status(member: usize) -> Result<StatusReport> {
    let mut stream =
        TcpStream::connect((get_node_host(member).get_address(), OPERATOR_PORT)).await?;
    stream
        .write_all(b"GET /status HTTP/1.0\r\nHost: localhost\r\n\r\n")
        .await?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await?;
    let (_, body) = response
        .split_once("\r\n\r\n")
        .context("the response has no body")?;
    Ok(serde_json::from_str(body)?)
}

pub fn read_status(member: usize) -> Result<StatusReport> {
    create_runtime()
        .block_on(async { tokio::time::timeout(STATUS_TIMEOUT, fetch_status(member)).await? })
}

/// Fails unless `member` is correct again, and has certified the block at `height`.
fn check_recovery(cluster: &Cluster, member: usize, height: Height) -> Result<()> {
    use FindingCode::{DamagedData, DataLost, IncompleteLog, IndexRebuild, StateTransfer};
    let status = read_status(member)?;
    let findings = Vec::from_iter(status.findings.iter().map(|finding| finding.code));
    let phase = status.control.as_ref().map(|control| control.phase);
    let expected_phase =
        (cluster.get_member_status(member) == MemberStatus::Active).then_some(Phase::Voting);
    let is_log_incomplete = status
        .control
        .as_ref()
        .is_some_and(|control| control.storage_faults.is_log_incomplete);
    ensure!(
        status.epoch == cluster.genesis.get_epoch()
            && status.certified_height >= height
            && phase == expected_phase
            && !is_log_incomplete
            && !findings.iter().any(|code| matches!(
                code,
                DamagedData | DataLost | IncompleteLog | IndexRebuild | StateTransfer
            )),
        "epoch {}, certified height {} of {height}, phase {phase:?}, is_log_incomplete {is_log_incomplete}, findings {findings:?}",
        status.epoch,
        status.certified_height
    );
    ensure!(
        status.disk_available_bytes > status.disk_refusal_bytes,
        "it refuses payments with {} free bytes",
        status.disk_available_bytes
    );
    Ok(())
}

/// Waits until a client has a new receipt, and every honest node has recovered and has that block.
pub fn wait_for_recovery(cluster: &mut Cluster) -> Result<()> {
    let height = cluster.history.lock().settled_height + 1;
    wait_until(cluster, "every honest node has recovered", |cluster| {
        for member in cluster.list_honest_members() {
            check_recovery(cluster, member, height).with_context(|| format!("node {member}"))?;
        }
        ensure!(
            cluster.history.lock().settled_height >= height,
            "no payment settles"
        );
        Ok(())
    })
}

/// A validator that has lost data is faulty until the acknowledgements that it sent before have expired.
pub fn wait_for_expired_acknowledgements(cluster: &mut Cluster) -> Result<()> {
    cluster.run_for(Duration::from_millis(
        cluster.genesis.parameters.availability_ttl_ms,
    ));
    wait_for_recovery(cluster)
}

/// Repeats `check` until it succeeds, for at most [`RECOVERY_TIMEOUT`].
pub fn wait_until<T>(
    cluster: &mut Cluster,
    description: &str,
    check: impl Fn(&Cluster) -> Result<T>,
) -> Result<T> {
    let deadline = get_elapsed_time() + RECOVERY_TIMEOUT;
    loop {
        cluster.run_for(POLL_INTERVAL);
        let result = check(cluster);
        if result.is_ok() || get_elapsed_time() > deadline {
            return result.with_context(|| format!("timeout while waiting until {description}"));
        }
    }
}

/// Returns a client that reads only from the node of `member`.
fn connect_node(genesis: &Genesis, member: usize) -> Client {
    let validator = &genesis.validators[member];
    let credential = connect_group(genesis)
        .get_credential()
        .cloned()
        .expect("the group has a credential");
    ClientGroup::with_nodes(
        genesis,
        &[(validator.get_transport_key(), &validator.api_address)],
    )
    .with_credential(credential)
    .create_client(ClientOptions::default())
}

async fn read_log(client: &Client, last_height: u64) -> Result<Log> {
    let (mut reader, mut blocks) = (client.read_log(Height(1), LogContent::Outcomes), Vec::new());
    while reader.get_next_height() <= last_height {
        let block = reader.read_block().await?;
        let transactions = block.iter_transactions().cloned();
        blocks.push(Block {
            hash: block.header.get_hash(),
            entries: transactions.zip(block.outcomes.clone()).collect(),
        });
    }
    Ok(Log(blocks))
}

/// Checks that the node of `member` alone serves `log`, and feeds and lookups that agree with it.
async fn check_node(cluster: &Cluster, member: usize, log: &Log) -> Result<()> {
    let client = connect_node(&cluster.genesis, member);
    ensure!(
        read_log(&client, log.0.len() as u64).await.context("log")? == *log,
        "its log differs"
    );

    for account in (0..ACCOUNT_COUNT).map(format_account_id) {
        check_account(&client, account, log).await?;
    }
    Ok(())
}

/// Compares the feed of `account` with `log`, and looks up every payment that it has made.
async fn check_account(client: &Client, account: AccountId, log: &Log) -> Result<()> {
    let mut reader = client.read_feed(
        FeedSubject::Account(account),
        SavedCursor::from_height(Height(1)),
    );
    let mut feed = Vec::new();
    while reader.get_cursor().height.0 <= log.0.len() as u64 {
        feed.extend(
            reader
                .read_page()
                .await
                .context("feed")?
                .iter_settled_payments()
                .cloned(),
        );
    }
    log.check_feed(account, &feed)?;

    let lookups = feed
        .iter()
        .filter(|receipt| receipt.transaction.get_body().payer == account)
        .map(async |receipt| {
            let claim = receipt.transaction.get_claim();
            let settled = client
                .get_settlement_by_claim(claim.clone())
                .await
                .context("lookup")?;
            ensure!(
                settled.is_some_and(|settled| settled.receipt.transaction == receipt.transaction),
                "its lookup of {claim} differs from the log"
            );
            Ok(())
        });
    futures_util::stream::iter(lookups)
        .buffer_unordered(CONCURRENT_LOOKUP_COUNT)
        .try_collect()
        .await
}

/// Reads every balance and the whole log, and checks that each honest node serves that log.
pub fn check_served_data(cluster: &Cluster) -> Result<Log> {
    create_runtime().block_on(read_and_check_log(cluster))
}

async fn read_and_check_log(cluster: &Cluster) -> Result<Log> {
    let client = connect_group(&cluster.genesis).create_client(ClientOptions::default());
    let settled_height = cluster.history.lock().settled_height;
    let reads = (0..ACCOUNT_COUNT).map(|index| client.get_account(format_account_id(index)));
    for proof in futures_util::future::try_join_all(reads).await? {
        cluster
            .history
            .lock()
            .balances
            .push((proof.context("an account is absent")?, settled_height));
    }
    let height = client.get_head_height().await?;
    let log = read_log(&client, height).await?;

    for member in cluster.list_honest_members() {
        check_node(cluster, member, &log)
            .await
            .with_context(|| format!("node {member}"))?;
    }
    Ok(log)
}

/// Stops the nodes, and replays the files of each honest one against the certified results and state roots.
pub fn audit_nodes(cluster: &mut Cluster, height: Height) -> Result<()> {
    let mut damaged_members = cluster.list_honest_members();
    damaged_members.retain(|&member| cluster.nodes[member].has_corrupt_files);
    damaged_members
        .iter()
        .try_for_each(|&member| wait_for_scan(cluster, member))?;
    cluster.run_for(CHECKPOINT_DELAY);
    (0..cluster.nodes.len()).for_each(|member| cluster.stop_node(member));
    for member in cluster.list_honest_members() {
        audit_node(cluster, member, height)
            .with_context(|| format!("the audit of node {member} has failed"))?;
    }
    Ok(())
}

fn audit_node(cluster: &Cluster, member: usize, height: Height) -> Result<()> {
    let genesis = cluster.genesis.clone();
    let summary = run_on_host(get_node_host(member), move |root| {
        audit_log(
            &genesis,
            &get_node_directory(&root),
            vatrena_node::store::open_sealed_log(&get_node_directory(&root))?.as_ref(),
            NonZeroUsize::MIN,
            |_| {},
        )
    })?;
    ensure!(
        summary.height >= height,
        "it ends at height {}, expected {height}",
        summary.height
    );
    Ok(())
}

/// Waits until the background scan has made one whole pass, and has repaired what it found.
fn wait_for_scan(cluster: &mut Cluster, member: usize) -> Result<()> {
    let pass_count = read_status(member)?.scan.pass_count;
    wait_until(cluster, "the scan has repaired all damage", |_| {
        let status = read_status(member)?;
        ensure!(
            status.scan.pass_count > pass_count + 1
                && status.get_finding(FindingCode::DamagedData).is_none(),
            "node {member} reports {:?}",
            status.scan
        );
        Ok(())
    })
}
