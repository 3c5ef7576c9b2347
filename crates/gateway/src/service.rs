//! What outlives a credential: the hubs' access, the limits and the audit log.
//!
//! A client has one credential and one keyring. So new ones get a new [`Gateway`], which takes the requests once it has
//! proven that the network accepts them. The previous one ends with its last request.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use hyper::StatusCode;
use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::timeout;
use vatrena_payments::Stream;

use crate::admission::Admission;
use crate::audit_log::{AuditLog, open_standard_output};
use crate::error::HttpError;
use crate::handshake_failures::HandshakeFailureLog;
use crate::hubs::{Hub, HubList};
use crate::metrics::Metrics;
use crate::reload::FileGroup;
use crate::server::Listeners;
use crate::tls::{HubAcceptor, HubCertificate, create_acceptor};
use crate::{BankSource, Gateway, GatewayConfig};

/// A new credential that has not read the accounts and the feed within this time counts as invalid.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// What each [`Gateway`] of the process shares.
pub struct Resources {
    pub config: GatewayConfig,
    pub admission: Admission,
    pub metrics: Metrics,
}

/// A gateway with its background tasks, which end when it is dropped.
pub(crate) struct RunningGateway {
    gateway: Arc<Gateway>,
    _tasks: JoinSet<()>,
    /// Sends nothing. Its receivers wake when it is dropped.
    lifetime: watch::Sender<()>,
}

impl RunningGateway {
    fn start_tasks(gateway: Gateway) -> Self {
        let (gateway, mut tasks) = (Arc::new(gateway), JoinSet::new());
        tasks.spawn(gateway.clone().refresh_accounts());
        tasks.spawn(gateway.clone().follow_feed());
        tasks.spawn(gateway.clone().close_idle_readers());
        Self {
            gateway,
            _tasks: tasks,
            lifetime: watch::Sender::default(),
        }
    }
}

impl Deref for RunningGateway {
    type Target = Gateway;

    fn deref(&self) -> &Gateway {
        &self.gateway
    }
}

pub(crate) struct Service {
    pub resources: Arc<Resources>,
    gateway: RwLock<Arc<RunningGateway>>,
    acceptor: RwLock<Arc<HubAcceptor>>,
    hubs: RwLock<HubList>,
    pub audit_log: AuditLog,
    pub handshake_failures: HandshakeFailureLog,
    /// Set at the stop signal. The gateway is not ready, and still serves.
    pub is_draining: AtomicBool,
    /// Set after `drain_delay_s`. The gateway ends its hubs' connections.
    pub is_stopping: watch::Sender<bool>,
}

/// Serves until `wait_for_signal` returns, then for `drain_delay_s` or until it returns again, and then until the
/// requests in progress have ended. It needs a multi-threaded Tokio runtime.
pub async fn run_gateway(
    config: GatewayConfig,
    source: BankSource,
    wait_for_signal: impl AsyncFnMut(),
) -> Result<()> {
    let tls_paths = [
        &config.certificate_file,
        &config.key_file,
        &config.client_ca_file,
    ];
    let (tls_paths, hubs_path) = (tls_paths.map(Clone::clone), config.hubs_file.clone());
    let tls_files = FileGroup::new("certificates", Arc::new(move || tls_paths.to_vec()));
    let hub_files = FileGroup::new("hubs", Arc::new(move || Vec::from_iter(hubs_path.clone())));
    let bank_files = FileGroup::new("credential", source.list_paths.clone());
    let resources = Arc::new(Resources {
        admission: Admission::new(&config),
        metrics: Metrics::new(),
        config,
    });
    let config = &resources.config;
    let gateway = Gateway::new((source.load_bank)()?, resources.clone()).await?;
    let (acceptor, hubs) = (create_acceptor(config)?, read_hubs(config)?);
    if let Some(violation) = acceptor.server_validity.find_violation() {
        tracing::warn!("{violation}, so the gateway is not ready");
    }
    let listeners = Listeners::bind_ports(config)?;
    let service = Arc::new(Service {
        resources: resources.clone(),
        gateway: RwLock::new(Arc::new(RunningGateway::start_tasks(gateway))),
        acceptor: RwLock::new(Arc::new(acceptor)),
        hubs: RwLock::new(hubs),
        audit_log: AuditLog::default(),
        handshake_failures: HandshakeFailureLog::default(),
        is_draining: AtomicBool::default(),
        is_stopping: watch::Sender::default(),
    });
    service.record_expiries();
    let mut tasks = JoinSet::new();
    let [logging, listing, accepting, reconnecting] = [(); 4].map(|()| service.clone());
    tasks.spawn(async move { logging.audit_log.write_lines(open_standard_output).await });
    tasks.spawn(async move {
        let load_files = || async { listing.reload_hubs() };
        hub_files
            .watch_files(&listing.resources.metrics, load_files)
            .await
    });
    tasks.spawn(async move {
        let load_files = || async { accepting.reload_certificates() };
        tls_files
            .watch_files(&accepting.resources.metrics, load_files)
            .await
    });
    tasks.spawn(async move {
        let load_files = || reconnecting.reload_credential(&source);
        bank_files
            .watch_files(&reconnecting.resources.metrics, load_files)
            .await
    });
    listeners.serve_connections(&service, wait_for_signal).await;
    service.audit_log.flush_lines().await;
    Ok(())
}

fn read_hubs(config: &GatewayConfig) -> Result<HubList> {
    let Some(path) = &config.hubs_file else {
        return Ok(HubList::create_unrestricted());
    };
    let parse_file = || HubList::parse(&std::fs::read_to_string(path)?);
    parse_file().with_context(|| format!("cannot use hubs_file {}", path.display()))
}

impl Service {
    pub fn get_gateway(&self) -> Arc<RunningGateway> {
        self.gateway.read().clone()
    }

    pub fn get_acceptor(&self) -> Arc<HubAcceptor> {
        self.acceptor.read().clone()
    }

    /// Returns the present permissions of a connection with `certificate`, which is absent with `anonymous_access`.
    pub fn authorize_hub(
        &self,
        certificate: Option<&HubCertificate>,
    ) -> Result<Arc<Hub>, HttpError> {
        self.check_certificate(certificate)?;
        (self.hubs.read()).find_hub(certificate.map(|certificate| certificate.fingerprint))
    }

    pub fn check_certificate(&self, certificate: Option<&HubCertificate>) -> Result<(), HttpError> {
        let result = certificate.map_or(Ok(()), |own| self.acceptor.read().check_certificate(own));
        result.map_err(|error| {
            let message = format_args!("{error}; connect again with a valid certificate");
            HttpError::new(StatusCode::FORBIDDEN, message)
        })
    }

    fn record_expiries(&self) {
        let gateway = self.get_gateway();
        let grant = gateway.bank.client.get_group().get_grant();
        let expiry = grant.map(|grant| ("credential", (grant.expires_at_ms / 1_000).cast_signed()));
        (self.resources.metrics)
            .replace_expiries(self.get_acceptor().expiries.iter().chain(&expiry));
    }

    fn reload_hubs(&self) -> Result<()> {
        let hubs = block_in_place(|| read_hubs(&self.resources.config))?;
        *self.hubs.write() = hubs;
        Ok(())
    }

    fn reload_certificates(&self) -> Result<()> {
        let acceptor = block_in_place(|| create_acceptor(&self.resources.config))?;
        // The authorities and their revocations must still apply while the certificate in force is invalid too.
        if let Some(violation) = acceptor.server_validity.find_violation()
            && (self.get_acceptor().server_validity.find_violation()).is_none()
        {
            bail!(violation);
        }
        *self.acceptor.write() = Arc::new(acceptor);
        self.record_expiries();
        Ok(())
    }

    async fn reload_credential(&self, source: &BankSource) -> Result<()> {
        let start_gateway = async {
            let bank = block_in_place(&source.load_bank)?;
            let gateway = Gateway::new(bank, self.resources.clone()).await?;
            let get_identity =
                |gateway: &Gateway| (gateway.get_genesis().compute_chain_id(), gateway.member);
            ensure!(
                get_identity(&gateway) == get_identity(&self.get_gateway()),
                "the credential is for another member or network"
            );
            (gateway.read_current_snapshot().await).map_err(|error| anyhow!(error.message))?;
            // The credential may be from before a change that this client has only now followed.
            gateway.check_decryption_key()?;
            let gateway = RunningGateway::start_tasks(gateway);
            let mut changes = gateway.recent_messages.subscribe_changes();
            while (gateway.recent_messages.get_current_time(Stream::Instant)).is_none() {
                changes.changed().await?;
            }
            Ok(gateway)
        };
        let gateway = timeout(RELOAD_TIMEOUT, start_gateway)
            .await
            .with_context(|| {
                format!(
                    "the network has not answered under the credential within {RELOAD_TIMEOUT:?}"
                )
            })??;
        let previous = std::mem::replace(&mut *self.gateway.write(), Arc::new(gateway));
        previous.is_ending.send_replace(true);
        self.record_expiries();
        // The operator revokes the previous credential after this call, and a request in progress still needs it.
        let mut lifetime = previous.lifetime.subscribe();
        drop(previous);
        _ = lifetime.changed().await;
        Ok(())
    }
}
