//! Whether the process of a peer whose connection has timed out still exists.
//!
//! Only one end of a link dials. The other end would keep a timeout as its last observation for ever.

use std::{io::ErrorKind, time::Duration};

use parking_lot::Mutex;
use tokio::{task::JoinSet, time::timeout};
use vatrena_proto::transport::connect_by_name;
use vatrena_types::{ValidatorIndex, ValidatorSet};

use super::collector::OperatorContext;
use crate::control::ControlLinkReport;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// The peers whose control ports refused the last probe. The kernel accepts for a paused process.
#[derive(Default)]
pub(super) struct PortProbe(Mutex<ValidatorSet>);

fn is_timed_out(link: &ControlLinkReport) -> bool {
    !link.is_connected && link.has_timed_out
}

impl PortProbe {
    /// Never returns.
    pub async fn run_probes(&self, context: &OperatorContext) {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            let control = context.status.control.lock().clone().unwrap_or_default();
            let (mut probes, membership) = (JoinSet::new(), context.membership.get_value());
            for (peer, link) in ValidatorIndex::enumerate(&control.links) {
                if is_timed_out(link) && Some(peer) > membership.member {
                    let address = membership.genesis.validators[peer].control_address.clone();
                    probes.spawn(async move {
                        let result = timeout(PROBE_INTERVAL, connect_by_name(&address, |_| async { Ok(()) })).await;
                        matches!(result, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
                            .then_some(peer)
                    });
                }
            }
            let refusing_peers = probes.join_all().await.into_iter().flatten().collect();
            *self.0.lock() = refusing_peers;
        }
    }

    /// Replaces the error of each timed-out link, whose duration is outdated, by what is known at present.
    pub fn update_links(&self, links: &mut [ControlLinkReport]) {
        let refusing_peers = *self.0.lock();
        for (peer, link) in ValidatorIndex::enumerate(links).filter(|(_, link)| is_timed_out(link))
        {
            link.has_timed_out = !refusing_peers.contains(peer);
            let error = match link.has_timed_out {
                true => "its connection timed out",
                false => "its control port refuses connections",
            };
            link.last_error = Some(error.to_owned());
        }
    }
}
