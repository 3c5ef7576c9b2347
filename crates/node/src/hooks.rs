//! Extension points through which a test harness shapes links or alters messages.

use vatrena_network::MeshHooks;

/// The `vatrena` binary always passes `Hooks::default()`, and contains no implementation of a hook.
#[derive(Default)]
pub struct Hooks {
    pub control: MeshHooks,
    pub bulk: MeshHooks,
    pub api_filter: Option<std::sync::Arc<dyn vatrena_api::ApiFilter>>,
    /// Charges clients to the link budget even if the peer ports listen only on loopback.
    pub paces_loopback_clients: bool,
}
