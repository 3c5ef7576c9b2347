//! Extension points through which a test harness shapes links or alters messages.

use vatrena_network::MeshHooks;

/// The `vatrena` binary sets only `operator_listener`, and contains no implementation of a hook.
#[derive(Default)]
pub struct Hooks {
    pub control: MeshHooks,
    pub bulk: MeshHooks,
    pub api_filter: Option<std::sync::Arc<dyn vatrena_api::ApiFilter>>,
    /// Charges clients to the link budget even if the peer ports listen only on loopback.
    pub paces_loopback_clients: bool,
    /// A listener that is already bound to `operator_listen`.
    pub operator_listener: Option<std::net::TcpListener>,
}
