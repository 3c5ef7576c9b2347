//! Derives from the measurements in one [`StatusReport`] the state of each validator, the findings
//! and the verdict.
//!
//! The verdict on payments rests only on how long they wait (`payments`). The other modules look for
//! causes, and name a party only for what this node's own faults cannot explain.

mod links;
mod local;
mod membership;
mod network;
mod payments;
mod tolerance;
mod validators;

use super::{
    finding::{Finding, FindingCode, Party, Verdict},
    report::{MemberReport, StatusReport},
};

pub(super) fn diagnose_status(report: &mut StatusReport) {
    let mut diagnosis = Diagnosis { report };
    diagnosis.check_membership();
    diagnosis.check_validators();
    diagnosis.check_tolerance();
    diagnosis.check_network();
    diagnosis.check_local_resources();
    diagnosis.check_payments();
    (report.findings).sort_by_key(|finding| (std::cmp::Reverse(finding.impact), finding.code));
    report.verdict = (report.findings.first()).map_or(Verdict::Healthy, |finding| finding.impact);
}

struct Diagnosis<'a> {
    report: &'a mut StatusReport,
}

impl Finding {
    fn new(code: FindingCode, impact: Verdict, message: impl Into<String>, action: &str) -> Self {
        Self {
            code,
            impact,
            message: message.into(),
            parties: Vec::new(),
            action: action.to_owned(),
        }
    }

    fn new_degraded(code: FindingCode, message: impl Into<String>, action: &str) -> Self {
        Self::new(code, Verdict::Degraded, message, action)
    }
}

impl Diagnosis<'_> {
    fn add_finding(&mut self, finding: Finding) {
        self.report.findings.push(finding);
    }

    /// Adds `finding` about `parties`, unless there is none.
    fn add_about(&mut self, parties: Vec<Party>, finding: Finding) {
        if !parties.is_empty() {
            self.add_finding(Finding { parties, ..finding });
        }
    }

    /// Lists the other validators for which `assess` returns a magnitude and a detail, largest first.
    fn select_peers(
        &self,
        assess: impl Fn(usize, &MemberReport) -> Option<(u64, String)>,
    ) -> Vec<Party> {
        self.select_members(|index, member| {
            assess(index, member).filter(|_| !self.report.is_own_index(index))
        })
    }

    /// Like [`Self::select_peers`], with this validator included.
    fn select_members(
        &self,
        assess: impl Fn(usize, &MemberReport) -> Option<(u64, String)>,
    ) -> Vec<Party> {
        let mut parties: Vec<_> = (self.report.members.iter().enumerate())
            .filter_map(|(index, member)| {
                let ((magnitude, detail), name) = (assess(index, member)?, member.name.clone());
                Some((magnitude, Party { name, detail }))
            })
            .collect();
        parties.sort_by_key(|(magnitude, _)| std::cmp::Reverse(*magnitude));
        parties.into_iter().map(|(_, party)| party).collect()
    }
}

/// Formats a duration with the precision that its size calls for.
pub fn format_milliseconds(duration_ms: u64) -> String {
    match duration_ms {
        ..2_000 => format!("{duration_ms} ms"),
        2_000..120_000 => format!("{:.1} s", duration_ms as f64 / 1e3),
        _ => format!("{} min", duration_ms / 60_000),
    }
}

#[cfg(test)]
pub(super) mod tests;
