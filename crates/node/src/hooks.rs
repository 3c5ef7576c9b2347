//! Extension points through which a test harness shapes links or alters messages.

/// The `vatrena` binary always passes `Hooks::default()`, and contains no implementation of a hook.
#[derive(Default)]
pub struct Hooks {}
