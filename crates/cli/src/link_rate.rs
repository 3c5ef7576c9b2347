//! The link rate that a new `node.toml` states.

use vatrena_node::config::NodeConfig;

use crate::output::UsageError;

#[derive(clap::Args)]
pub struct LinkRate {
    /// The rate of the link to the other nodes, in its slower direction; required except on loopback
    #[arg(long, value_name = "MBIT_S", value_parser = clap::value_parser!(u64).range(1..=NodeConfig::MAX_MBIT_S))]
    bulk_mbit_s: Option<u64>,
}

impl LinkRate {
    pub fn get_mbit_s(&self, is_loopback: bool) -> Result<u64, UsageError> {
        let loopback_rate = is_loopback.then_some(NodeConfig::LOOPBACK_MBIT_S);
        self.bulk_mbit_s.or(loopback_rate).ok_or_else(|| {
            UsageError(
                "--bulk-mbit-s is required: the rate of the link to the other nodes in Mbit/s"
                    .into(),
            )
        })
    }
}
