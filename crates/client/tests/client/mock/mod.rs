//! A network of mock validators on loopback, each with a behavior that a test can change.

mod ledger;
mod pipeline;
mod validator;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use hyper::server::conn::http2;
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    service::TowerToHyperService,
};
use ledger::MockLedger;
pub use ledger::{ACCOUNT_NAME, get_unix_time_ms};
use parking_lot::Mutex;
use pipeline::Pipeline;
use tokio::{
    net::TcpListener,
    task::{AbortHandle, JoinSet},
};
use tokio_rustls::TlsAcceptor;
use validator::MockValidator;
use vatrena_client::{
    Client, ClientGroup, ClientOptions, NodeIndex,
    proto::{RefusalCause, ledger_server::LedgerServer},
};
use vatrena_network::tls::{Identity, build_server_config};
use vatrena_types::{
    Outcome, Transaction,
    testing::{TestNetwork, derive_key},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Closes every new connection.
    Down,
    /// Begins the handshake of each new connection after this time.
    DelayHandshakes(Duration),
    /// Accepts connections and answers nothing.
    Silent,
    Refuse(RefusalCause),
    /// Orders nothing, and answers each transaction with this unproven outcome.
    Report(Outcome),
    /// Refuses as overloaded, just before the client would hedge.
    RefuseLate,
    AdvertiseSlowLinks,
    /// Delays each transaction and each item of the log, and does not advertise that.
    Slow(Duration),
    /// Delays one transaction in eight by this time, as a lossy link does.
    Lossy(Duration),
    /// Answers a payment id with its last receipt, and the holders of that.
    ServeLastCopy,
    /// Like [`Self::ServeLastCopy`], without the holders.
    OmitHolders,
    /// States that it has applied recovery 1, and serves the chain from before that.
    ClaimRecovery,
    OmitCertificates,
    /// Like [`Self::OmitCertificates`], and refuses the first two fetches.
    RefuseFirstFetches,
    /// States member 1 as the holder of every account, which is member 0.
    NameWrongMember,
    ForgeCertificates,
    WithholdSettlements,
    /// Denies settlements and accounts, and skips the first block of a log read.
    ClaimAbsence,
    /// Answers the lookup of a settlement with `PERMISSION_DENIED`, after a delay of 100 ms.
    DenyLookups,
    /// Has executed only the first block, so it denies a later payment and lacks every account of a member.
    LagExecution,
    /// Answers the lookup of a settlement with this code.
    FailLookups(tonic::Code),
    /// Answers everything with valid proofs about the first block.
    ServeFirstBlock,
    /// Proves the current height, and then serves the account of the first block.
    ServeFirstBalance,
    /// Serves one entry of a feed per page, after this time.
    ServeSingleEntries(Duration),
    /// Serves each page of a feed after this time.
    DelayPages(Duration),
    /// Serves a feed only up to the last block that is this old by the wall clock.
    LagFeed(Duration),
    /// Answers reads truthfully as of the first block, like a validator that has been cut off since.
    CutOff,
    /// Answers with the settlement of the sequence or the ids, and orders nothing.
    SkipOrdering,
    /// Flips a bit in every proof, at this index modulo its length.
    FlipBit {
        byte_index: usize,
    },
    /// Replaces each batch of the log with a well-formed one that no block orders.
    ForkBatches,
    /// Serves the certified padding of an epoch that ended at height 1, as the log and as the head.
    ServePadding,
    /// Sends the log only up to this height.
    StallLog {
        last_height: usize,
    },
    CorruptLogItem {
        item_index: usize,
        byte_index: usize,
    },
}

pub struct MockNetwork {
    pub network: TestNetwork,
    pub ledger: Arc<Mutex<MockLedger>>,
    pub pipeline: Arc<Pipeline>,
    pub behaviors: Vec<Arc<Mutex<Behavior>>>,
    servers: Vec<AbortHandle>,
    group_count: AtomicU64,
}

impl MockNetwork {
    /// Starts `validator_count` validators, of which the first ones have `behaviors`.
    pub async fn start(validator_count: usize, behaviors: &[Behavior]) -> Self {
        Self::start_network(TestNetwork::new(validator_count), behaviors).await
    }

    pub async fn start_network(mut network: TestNetwork, behaviors: &[Behavior]) -> Self {
        let validator_count = network.signers.len();
        let ledger = Arc::new(Mutex::new(MockLedger::new(network.clone())));
        let behaviors: Vec<_> = (0..validator_count)
            .map(|index| {
                Arc::new(Mutex::new(
                    *behaviors.get(index).unwrap_or(&Behavior::Honest),
                ))
            })
            .collect();
        let pipeline = Arc::new(Pipeline::new(ledger.clone()));
        let mut servers = Vec::new();
        for (index, entry) in (0..).zip(&mut network.genesis.validators) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            entry.api_address = listener.local_addr().unwrap().to_string();
            let validator = MockValidator {
                index,
                ledger: ledger.clone(),
                pipeline: pipeline.clone(),
                behavior: behaviors[usize::from(index)].clone(),
            };
            servers.push(tokio::spawn(serve_connections(listener, validator)).abort_handle());
        }
        Self {
            network,
            ledger,
            pipeline,
            behaviors,
            servers,
            group_count: AtomicU64::new(0),
        }
    }

    pub fn set_behavior(&self, index: usize, behavior: Behavior) {
        *self.behaviors[index].lock() = behavior;
    }

    /// Closes the validator's listener and all its connections.
    pub fn kill_validator(&self, index: usize) {
        self.servers[index].abort();
    }

    /// Creates a client in a group of its own, which prefers validator 0.
    pub fn create_client(&self) -> Client {
        let options = ClientOptions {
            preferred_validator: Some(0),
            // The mock makes no blocks while it is idle.
            max_answer_age: Some(Duration::from_secs(3_600)),
            ..ClientOptions::default()
        };
        self.create_group().create_client(options)
    }

    /// Creates a group whose seed is the number of groups created before it.
    pub fn create_group(&self) -> ClientGroup {
        ClientGroup::new(&self.network.genesis)
            .with_seed(self.group_count.fetch_add(1, Ordering::Relaxed))
    }

    pub fn sign_payment(&self, sequence: u64) -> Transaction {
        self.network.sign_payment(ACCOUNT_NAME, sequence, "bob", 1)
    }

    /// Finalizes the payments with sequences 1 to `count`, without a client.
    pub fn append_payments(&self, count: u64) {
        for sequence in 1..=count {
            let lane = (sequence % self.behaviors.len() as u64) as NodeIndex;
            self.ledger
                .lock()
                .append_transaction(lane, self.sign_payment(sequence));
        }
    }
}

async fn serve_connections(listener: TcpListener, validator: MockValidator) {
    let identity = Identity::new(&derive_key(&format!("validator-{}", validator.index)));
    let acceptor = TlsAcceptor::from(Arc::new(build_server_config(&identity)));
    let mut connections = JoinSet::new();
    while let Ok((stream, _)) = listener.accept().await {
        if *validator.behavior.lock() == Behavior::Down {
            continue;
        }
        stream.set_nodelay(true).unwrap();
        let (handshake, service) = (
            acceptor.accept(stream),
            TowerToHyperService::new(LedgerServer::new(validator.clone())),
        );
        let behavior = *validator.behavior.lock();
        connections.spawn(async move {
            if let Behavior::DelayHandshakes(delay) = behavior {
                tokio::time::sleep(delay).await;
            }
            let stream = TokioIo::new(handshake.await.ok()?);
            http2::Builder::new(TokioExecutor::new())
                .serve_connection(stream, service)
                .await
                .ok()
        });
    }
}
