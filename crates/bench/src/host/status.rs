//! Reads a local validator's status from its operator endpoint.

use std::time::Duration;

use anyhow::Result;
use vatrena_node::config::{NodeConfig, NodeDirectory};
use vatrena_node::control::Phase;
use vatrena_node::operator::StatusReport;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

pub struct StatusClient {
    agent: ureq::Agent,
    url: String,
}

impl StatusClient {
    pub fn new(directory: &NodeDirectory) -> Result<Self> {
        let address = NodeConfig::read_file(&directory.get_config_path())?.operator_listen;
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .timeout_global(Some(REQUEST_TIMEOUT));
        Ok(Self {
            agent: config.build().into(),
            url: format!("http://{address}/status"),
        })
    }

    pub fn fetch_status(&self) -> Result<StatusReport> {
        let body = self
            .agent
            .get(&self.url)
            .call()?
            .into_body()
            .read_to_vec()?;
        Ok(serde_json::from_slice(&body)?)
    }
}

/// Returns whether the validator votes, has executed a block and has all its connections.
pub fn is_ready(status: &StatusReport) -> bool {
    status.executed.height > 0
        && status
            .control
            .as_ref()
            .is_some_and(|control| control.phase == Phase::Voting)
        && (status.iter_control_links())
            .all(|(peer, link)| link.is_connected && status.members[peer].is_bulk_connected)
}
