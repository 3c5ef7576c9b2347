//! What a change has made of this node, if its member does not vote through it.

use super::Diagnosis;
use crate::operator::{
    finding::{Finding, FindingCode as Code, Verdict},
    report::{Membership, Standing},
};

const STOP_ACTION: &str = "Keep this node running until `vatrena change submit` reports the change in force. Then stop it, and send its clients to another node.";

impl Diagnosis<'_> {
    pub(super) fn check_membership(&mut self) {
        let Some(Membership { name, standing }) = &self.report.membership else {
            return;
        };
        let (impact, consequence) = match self.report.is_detached() {
            true => (Verdict::NotServing, "gets no more blocks"),
            false => (Verdict::Degraded, "does not vote"),
        };
        let finding = match standing {
            Standing::Active => return,
            Standing::Suspended => Finding::new_degraded(
                Code::MemberSuspended,
                format!(
                    "{name} is suspended. This node follows the log without voting, and cannot judge the fault tolerance."
                ),
                "Read the fault tolerance from the status of an active member. A change with `--resume` ends the suspension.",
            ),
            Standing::Removed => Finding::new(
                Code::NodeRetired,
                impact,
                format!("{name} was removed from the network, so this node {consequence}."),
                STOP_ACTION,
            ),
            Standing::Replaced => Finding::new(
                Code::NodeRetired,
                impact,
                format!("A change has replaced a key of {name}, so this node {consequence}."),
                &format!(
                    "If no other node has the new keys, put them here as node-NAME.key and transport-NAME.key, and restart. Otherwise: {STOP_ACTION}"
                ),
            ),
        };
        self.add_finding(finding);
    }
}
