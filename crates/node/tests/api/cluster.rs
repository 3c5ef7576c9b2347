//! Validators that require credentials.

use std::{net::Ipv4Addr, time::Duration};

use futures_util::stream;
use tempfile::TempDir;
use vatrena_api::ApiReport;
use vatrena_client::{
    Client, ClientGroup, ClientOptions, Credential, Grant, LogContent, Scope, Settled,
    proto::{SubmitRequest, submit_response::Event},
    transport::{Endpoint, RpcClient},
};
use vatrena_node::{Hooks, Node, config::NodeConfig};
use vatrena_types::{
    Operation, Outcome, Transaction,
    testing::{TestNetwork, derive_key, get_euro, parse_account},
};

use crate::harness::{get_node_directory, write_node_directories};

/// Bounds a hung test. It asserts nothing about speed.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Polls `find_value` until it returns one.
pub async fn wait_for_value<T>(
    description: &str,
    mut find_value: impl AsyncFnMut() -> Option<T>,
) -> T {
    let poll_value = async {
        loop {
            match find_value().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    let result = tokio::time::timeout(WAIT_TIMEOUT, poll_value).await;
    result.unwrap_or_else(|_| panic!("timeout while waiting until {description}"))
}

/// Waits until the API of `node` is open. During a state transfer, which an empty disk starts, its port is closed
/// or has another listener, whose connections end with the transfer.
async fn wait_for_transfer(node: &Node) {
    wait_for_value("the state transfer has ended", async || {
        node.get_status().transfer.lock().is_none().then_some(())
    })
    .await;
}

/// Submits `transactions` on one stream, and returns the answers to each.
pub async fn submit_directly(
    rpc_client: &mut RpcClient,
    transactions: &[Transaction],
) -> Vec<Vec<Event>> {
    let requests: Vec<_> = (0..)
        .zip(transactions)
        .map(|(tag, transaction)| SubmitRequest {
            tag,
            transaction: transaction.get_bytes().clone(),
        })
        .collect();
    let mut responses = rpc_client
        .submit(stream::iter(requests))
        .await
        .unwrap()
        .into_inner();
    let mut answers = vec![Vec::new(); transactions.len()];
    while let Some(response) = responses.message().await.unwrap() {
        match response.event.unwrap() {
            Event::ExpectedDelayMs(_) => {}
            event => answers[response.tag as usize].push(event),
        }
    }
    answers
}

fn issue_credential(network: &TestNetwork, member: &str, scopes: &[Scope]) -> Credential {
    let grant = Grant {
        scopes: scopes.to_vec(),
        ..Grant::create_unrestricted(network.committee.get_chain_id(), parse_account(member))
    };
    Credential::issue_in_memory(grant, &[derive_key(member)])
}

pub const VALIDATOR_COUNT: usize = 3;
pub const OPENING_BALANCE: u64 = 1_000_000;

/// Validators in this process, with the accounts `alice`, which has funds, and `bob`.
pub struct Cluster {
    pub network: TestNetwork,
    pub nodes: Vec<Node>,
    /// It has a credential of `member-0` with every scope.
    pub client: Client,
    pub directory: TempDir,
}

impl Cluster {
    pub async fn start() -> Self {
        Self::start_with_config(NodeConfig::default()).await
    }

    pub async fn start_with_config(base_config: NodeConfig) -> Self {
        let (mut network, directory) = (
            TestNetwork::with_payment_ids(VALIDATOR_COUNT, None),
            TempDir::new().unwrap(),
        );
        let root = directory.path();
        let reserved_ports = write_node_directories(
            root,
            &mut network.genesis,
            Ipv4Addr::LOCALHOST,
            &base_config,
        );
        let start_node = |(index, listeners)| {
            drop(listeners);
            Node::start_threads(&get_node_directory(root, index).0, Hooks::default()).unwrap()
        };
        let nodes = reserved_ports
            .into_iter()
            .enumerate()
            .map(start_node)
            .collect();
        let client = ClientGroup::new(&network.genesis)
            .with_credential(issue_credential(&network, "member-0", &Scope::ALL))
            .create_client(ClientOptions::default());
        let cluster = Self {
            network,
            nodes,
            client,
            directory,
        };

        // A quorum settles payments, so that would not show that every API is open.
        for node in &cluster.nodes {
            wait_for_transfer(node).await;
        }
        cluster.open_account("member-0", 1, "alice").await;
        cluster.open_account("member-0", 2, "bob").await;
        let operation = Operation::Issue {
            account: parse_account("alice"),
            amount: OPENING_BALANCE,
        };
        cluster.settle_operation("issuer-eur", 1, operation).await;
        cluster
    }

    /// Submits a transaction, and checks both receipts offline.
    pub async fn settle_transaction(&self, transaction: Transaction) -> Settled {
        let mut submission = self.client.submit(transaction);
        submission
            .wait_for_commit()
            .await
            .unwrap()
            .receipt
            .verify_receipt(&self.network.committee)
            .unwrap();
        let settled = submission.wait_for_settlement().await.unwrap().clone();
        settled
            .receipt
            .verify_receipt(&self.network.committee)
            .unwrap();
        settled
    }

    pub async fn get_balance(&self, name: &str) -> i64 {
        self.client
            .get_account(parse_account(name))
            .await
            .unwrap()
            .unwrap()
            .account
            .balance
    }

    pub fn issue_credential(&self, member: &str, scopes: &[Scope]) -> Credential {
        issue_credential(&self.network, member, scopes)
    }

    pub fn create_client(&self, credential: &Credential) -> Client {
        let group = ClientGroup::new(&self.network.genesis).with_credential(credential.clone());
        group.create_client(ClientOptions::default())
    }

    pub async fn open_account(&self, member: &str, sequence: u64, name: &str) {
        let operation = Operation::OpenAccount {
            account: parse_account(name),
            currency: get_euro(),
            key: derive_key(name).get_public_key(),
        };
        self.settle_operation(member, sequence, operation).await;
    }

    pub async fn settle_operation(&self, signer: &str, sequence: u64, operation: Operation) {
        let transaction = self.network.sign_operation(signer, sequence, operation);
        assert_eq!(
            self.settle_transaction(transaction).await.get_outcome(),
            Outcome::Settled
        );
    }

    /// Returns how many transactions of `payer` the whole log holds.
    pub async fn count_stored_transactions(&self, payer: &str) -> usize {
        let head_height = self.client.get_head_height().await.unwrap();
        let (mut reader, mut count) = (self.client.read_log(1, LogContent::Transactions), 0);
        while reader.get_next_height() <= head_height {
            let block = reader.read_block().await.unwrap();
            let payers = block
                .iter_transactions()
                .map(|transaction| transaction.get_body().payer);
            count += payers.filter(|name| name.as_str() == payer).count();
        }
        count
    }

    pub fn get_report(&self, index: usize) -> ApiReport {
        self.nodes[index].get_status().api.get_report()
    }

    /// Waits until the validator at `index` is current, and has certified what the client has seen.
    pub async fn wait_for_validator(&self, index: u16) {
        wait_for_value("the validator is current", async || {
            let status = self.client.get_status(index).await.ok()?;
            let is_ready = status.is_current && status.refusal.is_none();
            (is_ready && status.settled_height >= self.client.get_high_water_mark()).then_some(())
        })
        .await;
    }

    pub fn create_endpoint(&self, index: u16, credential: Option<&Credential>) -> Endpoint {
        let validator = &self.network.genesis.validators[usize::from(index)];
        let mut endpoint = Endpoint::new(validator.key, &validator.api_address);
        if let Some(credential) = credential {
            endpoint.set_credential(credential.clone());
        }
        endpoint
    }

    /// Connects to the validator at `index` once it is ready.
    pub async fn connect_with(&self, index: u16, credential: &Credential) -> RpcClient {
        self.wait_for_validator(index).await;
        self.create_endpoint(index, Some(credential))
            .connect()
            .await
            .unwrap()
    }

    /// Connects to the validator at `index` as soon as its API is open, although it may still be behind.
    pub async fn connect_after_transfer(&self, index: u16, credential: &Credential) -> RpcClient {
        wait_for_transfer(&self.nodes[usize::from(index)]).await;
        let endpoint = self.create_endpoint(index, Some(credential));
        wait_for_value("the handshake succeeds", async || {
            endpoint.connect().await.ok()
        })
        .await
    }

    /// Like [`Self::connect_with`], with a new credential of `member-0` that has every scope.
    pub async fn connect_directly(&self, index: u16) -> RpcClient {
        self.connect_with(index, &self.issue_credential("member-0", &Scope::ALL))
            .await
    }

    /// Starts the validator after the running ones, on an empty disk unless `keeps_data`.
    pub fn start_next_node(&mut self, keeps_data: bool) {
        if !keeps_data {
            let directory = get_node_directory(self.directory.path(), self.nodes.len());
            std::fs::remove_dir_all(directory.get_data_directory()).unwrap();
        }
        self.start_next_node_with(Hooks::default());
    }

    pub fn start_next_node_with(&mut self, hooks: Hooks) {
        let directory = get_node_directory(self.directory.path(), self.nodes.len());
        self.nodes
            .push(Node::start_threads(&directory.0, hooks).unwrap());
    }

    /// Applies `edit` to the settings of the validator at `index`, from its next start.
    pub fn edit_config(&self, index: usize, edit: impl FnOnce(&mut NodeConfig)) {
        let path = get_node_directory(self.directory.path(), index).get_config_path();
        let mut config = NodeConfig::read_file(&path).unwrap();
        edit(&mut config);
        std::fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    }

    pub fn restart_nodes(&mut self) {
        self.stop_nodes();
        (0..VALIDATOR_COUNT).for_each(|_| self.start_next_node(true));
    }

    pub fn stop_nodes(&mut self) {
        self.nodes.iter().for_each(|node| node.request_stop());
        self.nodes
            .drain(..)
            .for_each(|node| node.stop_threads().unwrap());
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop_nodes();
    }
}
