//! Attribution at sizes and in combinations that `crates/cli/tests/monitoring` cannot afford.

use std::time::{Duration, Instant};

use vatrena_types::{Height, ValidatorIndex};

use super::*;
use crate::{
    control::{
        ControlLinkReport, ControlReport, Phase, StorageFaults, TimingBounds,
        report::is_wal_blocked,
    },
    operator::{EvidenceReport, MemberState, Membership, Standing, UpstreamReport, trends::Trends},
    planned_stop::check_planned_stop,
};

/// Returns the measurements of healthy validator 0.
pub(in crate::operator) fn create_report(validator_count: usize) -> StatusReport {
    let create_member = |index| MemberReport {
        name: format!("bank-{index}"),
        is_bulk_connected: true,
        recent_delay_us: (index > 0).then_some(5_000),
        clock_offset_ms: (index > 0).then_some(0),
        ..MemberReport::default()
    };
    let link = ControlLinkReport {
        is_connected: true,
        is_live: true,
        ..ControlLinkReport::default()
    };
    StatusReport {
        own_index: Some(ValidatorIndex(0)),
        delta_ms: 50,
        max_clock_skew_ms: 1_000,
        quorum: validator_count / 2 + 1,
        has_finalized: true,
        epoch_age_ms: 60_000,
        control: Some(ControlReport {
            phase: Phase::Voting,
            bulk_egress_percent: 85,
            bulk_ingress_percent: 85,
            links: vec![link; validator_count],
            ..ControlReport::default()
        }),
        members: (0..validator_count).map(create_member).collect(),
        ..StatusReport::default()
    }
}

fn disconnect_peer(report: &mut StatusReport, index: usize) {
    report.control.as_mut().unwrap().links[index] = ControlLinkReport {
        silence_ms: 9_000,
        ..ControlLinkReport::default()
    };
}

fn report_breaches(report: &mut StatusReport, index: usize, peers: impl IntoIterator<Item = u8>) {
    report.control.as_mut().unwrap().links[index].unlinked_indexes = Vec::from_iter(peers);
}

fn list_findings(report: &mut StatusReport) -> Vec<String> {
    diagnose_status(report);
    let describe_finding = |finding: &Finding| {
        let names = finding
            .parties
            .iter()
            .map(|party| format!(" {}", party.name));
        format!("{}{}", finding.code, names.collect::<String>())
    };
    report.findings.iter().map(describe_finding).collect()
}

#[test]
fn tolerance_of_64_validators_is_reported_from_half_and_counts_each_once() {
    let (low, exceeded) = (
        Some(FindingCode::ToleranceLow),
        Some(FindingCode::ToleranceExceeded),
    );
    for (down_count, expected, summary) in [
        (13, None, "15 faulty, 31 tolerated: 16 more may fail"),
        (14, low, "16 faulty, 31 tolerated: 15 more may fail"),
        (29, low, "31 faulty, 31 tolerated: no more may fail"),
        (30, exceeded, "32 faulty, 31 tolerated: exceeded"),
    ] {
        let mut report = create_report(64);
        (1..=down_count).for_each(|index| disconnect_peer(&mut report, index));
        (62..64).for_each(|index| report.members[index].recent_delay_us = Some(80_000));
        report.evidence.push(EvidenceReport {
            validator: ValidatorIndex(63),
            file_name: String::new(),
        });
        diagnose_status(&mut report);
        let mut codes = [FindingCode::ToleranceLow, FindingCode::ToleranceExceeded].into_iter();
        assert_eq!(
            codes.find(|&code| report.get_finding(code).is_some()),
            expected
        );
        let breakdown = format!("{down_count} down, 1 untimely, 1 proven Byzantine");
        let tolerance = report.tolerance.unwrap();
        assert_eq!(
            (&*tolerance.summary, tolerance.breakdown),
            (summary, breakdown)
        );
    }
}

#[test]
fn withholders_are_named_only_by_a_node_that_lags_and_only_as_a_minority() {
    for (assembly_ms, rates, expected) in [
        (
            2_000,
            [100, 0, 2_000_000, 3_000_000],
            &["batches_withheld bank-4 bank-3"][..],
        ),
        (500, [0, 0, 2_000_000, 3_000_000], &[]),
        (2_000, [0, 1_000_000, 2_000_000, 3_000_000], &[]),
    ] {
        let mut report = create_report(5);
        report.waits.assembly_ms = assembly_ms;
        for (member, rate) in report.members[1..].iter_mut().zip(rates) {
            member.withheld_bytes_per_second = rate;
        }
        assert_eq!(list_findings(&mut report), expected, "rates is {rates:?}");
    }
}

#[test]
fn lossy_links_are_listed_worst_first_and_count_as_no_fault() {
    let mut report = create_report(7);
    for (index, loss_permille) in [(1, 4), (2, 5), (3, 30)] {
        report.control.as_mut().unwrap().links[index].loss_permille = loss_permille;
    }
    assert_eq!(list_findings(&mut report), ["packet_loss bank-3 bank-2"]);
    assert_eq!(report.findings[0].parties[0].detail, "3.0%");
    assert!(report.tolerance.unwrap().summary.starts_with("0 faulty"));
}

#[test]
fn late_validators_are_listed_slowest_first() {
    let mut report = create_report(32);
    for index in 1..=12 {
        report.members[index].recent_delay_us = Some(100_000 + 1_000 * index as u64);
    }
    (13..32).for_each(|index| report_breaches(&mut report, index, 1..=12));
    report.members[7].recent_delay_us = Some(614_000);
    let findings = list_findings(&mut report);
    assert_eq!(findings.len(), 2, "{findings:?}");
    assert!(findings[1].starts_with("delta_breach bank-7 bank-12 bank-11"));
    assert_eq!(report.tolerance.unwrap().spare_count, 3);
}

#[test]
fn clocks_are_judged_against_a_majority_if_there_is_one() {
    for (offsets_ms, expected) in [
        ([0, 0, 400], &[][..]),
        ([0, 0, 700], &["clock_offset bank-3"]),
        ([-700, -710, -690], &["own_clock_offset"]),
        ([0, 700, 800], &["clock_offset bank-3 bank-2"]),
        ([0, 0, i64::MIN], &["tolerance_low", "clock_offset bank-3"]),
    ] {
        let mut report = create_report(4);
        for (member, offset_ms) in report.members[1..].iter_mut().zip(offsets_ms) {
            member.clock_offset_ms = Some(offset_ms);
        }
        assert_eq!(list_findings(&mut report), expected);
    }
}

#[test]
fn log_that_is_dated_ahead_of_the_validators_clocks_is_reported() {
    for (lead_ms, offset_ms, expected) in [
        (2_000, 0, &[][..]),
        (7_200_000, 0, &["log_dated_ahead"]),
        (7_200_000, 7_200_000, &["tolerance_low", "own_clock_offset"]),
    ] {
        let mut report = create_report(4);
        report.finalized.timestamp_ms = report.unix_time_ms + lead_ms;
        for member in &mut report.members[1..] {
            member.clock_offset_ms = Some(offset_ms);
        }
        assert_eq!(list_findings(&mut report), expected);
    }
}

#[test]
fn faulty_lanes_alone_cannot_make_a_node_unready() {
    for (lanes, expected) in [
        (1..3, Verdict::Degraded),
        (1..4, Verdict::Stopped),
        (0..1, Verdict::Stopped),
    ] {
        let mut report = create_report(5);
        report.ordering_age_ms = 60_000;
        lanes.for_each(|index| report.members[index].ordering_wait_ms = 60_000);
        diagnose_status(&mut report);
        assert_eq!(report.verdict, expected);
    }
}

#[test]
fn own_lane_that_is_stuck_while_others_advance_is_a_local_fault() {
    let mut report = create_report(5);
    (report.members[0].ordering_wait_ms, report.ordering_age_ms) = (60_000, 100);
    assert_eq!(list_findings(&mut report), ["payments_not_ordered"]);
    assert_eq!(report.verdict, Verdict::NotServing);
}

#[test]
fn lateness_of_all_peers_is_charged_to_this_node_unless_they_report_it_too() {
    for (is_reported, expected, summary) in [
        (
            false,
            &["own_delta_breach"][..],
            "1 faulty, 2 tolerated: 1 more may fail",
        ),
        (
            true,
            &["delta_breach bank-1 bank-2 bank-3 bank-4"],
            "4 faulty, 2 tolerated: exceeded",
        ),
    ] {
        let mut report = create_report(5);
        for index in 1..5 {
            report.members[index].recent_delay_us = Some(90_000);
            report_breaches(&mut report, index, (1..5).filter(|_| is_reported));
        }
        assert_eq!(list_findings(&mut report)[1..], *expected);
        assert_eq!(report.tolerance.unwrap().summary, summary);
    }
}

#[test]
fn peers_whose_reports_may_be_missing_count_as_faulty() {
    let faults: [fn(&mut StatusReport, usize); 2] = [
        |report, index| {
            report.control.as_mut().unwrap().links[index].silence_ms = 700;
            report.members[index].recent_gap_ms = 700;
        },
        |report, index| report.members[index].has_recent_outage = true,
    ];
    for (add_fault, peer_count) in faults
        .into_iter()
        .flat_map(|fault| [(fault, 19), (fault, 22)])
    {
        let mut report = create_report(24);
        (1..=peer_count).for_each(|index| add_fault(&mut report, index));
        diagnose_status(&mut report);
        assert_eq!(report.members[0].state, MemberState::Timely);
        let expected = format!("{peer_count} faulty, 11 tolerated: exceeded");
        assert_eq!(report.tolerance.unwrap().summary, expected);
    }
}

#[test]
fn silence_of_all_peers_leaves_no_spare_validator_and_accuses_none() {
    let mut report = create_report(24);
    for index in 1..24 {
        report.control.as_mut().unwrap().links[index].silence_ms = 700;
        report.members[index].recent_gap_ms = 700;
    }
    assert_eq!(list_findings(&mut report), ["tolerance_low"]);
    let summary = report.tolerance.unwrap().summary;
    assert_eq!(summary, "0 to 23 faulty, 11 tolerated: possibly exceeded");
}

#[test]
fn stalled_validator_reports_a_breach_of_every_link() {
    let mut report = create_report(4);
    assert_eq!(report.iter_own_breaches().count(), 0);
    report.own_stall_ms = 300;
    assert_eq!(Vec::from_iter(report.iter_own_breaches()), [1, 2, 3]);
}

#[test]
fn either_end_of_the_only_faulty_link_may_stop_and_no_other_validator() {
    for (reporter, peer, may_stop) in [(1, 0, true), (1, 2, false)] {
        let mut report = create_report(4);
        report_breaches(&mut report, reporter, [peer]);
        diagnose_status(&mut report);
        assert_eq!(report.tolerance.as_ref().unwrap().spare_count, 0);
        assert_eq!(check_planned_stop(&report).is_ok(), may_stop);
    }
}

#[test]
fn brief_faults_of_links_count_for_ten_seconds() {
    let faults: [fn(&mut StatusReport); 3] = [
        |report| report.members[1].is_bulk_connected = false,
        |report| report.control.as_mut().unwrap().links[1].connection_count += 1,
        // The report of a validator of release 0.7.0.
        |report| report.control.as_mut().unwrap().links[1].apply_fault_message(&[0, 2]),
    ];
    for (index, add_fault) in faults.into_iter().enumerate() {
        let (mut trends, origin) = (Trends::default(), Instant::now());
        let spare_counts = Vec::from_iter((0..14).map(|second| {
            let mut report = create_report(4);
            if second == 1 {
                add_fault(&mut report);
            }
            trends.apply_trends(&mut report, origin + Duration::from_secs(second));
            diagnose_status(&mut report);
            report.tolerance.unwrap().spare_count
        }));
        assert_eq!(
            spare_counts[..11],
            [1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0],
            "fault {index}"
        );
        assert_eq!(spare_counts[13], 1, "fault {index}");
    }
}

#[test]
fn raised_bounds_follow_the_indexes_that_release_0_7_0_reads() {
    let bounds = Some(TimingBounds {
        delta_ms: 258,
        max_clock_skew_ms: 1,
    });
    let message = (StorageFaults::default().encode_message(&[2], bounds, 4)).unwrap();
    assert_eq!(message[..7], [0xc0, 2, 0xff, 0xff, 0xff, 2, 1]);
    let mut report = create_report(4);
    let link = &mut report.control.as_mut().unwrap().links[2];
    link.apply_fault_message(&message);
    assert_eq!(link.raised_bounds, bounds);
    assert_eq!(
        list_findings(&mut report),
        ["tolerance_low", "timing_mismatch bank-2"]
    );
}

proptest::proptest! {
    #[test]
    fn no_headline_figure_improves_when_a_peer_gets_worse(
        peers in proptest::collection::vec((0..120u64, 0..200u64), 8),
        index in 0..8usize,
        (delay_increase_ms, gap_increase_ms) in (0..100u64, 0..200u64),
    ) {
        let measure_figures = |peers: &[(u64, u64)]| {
            let mut report = create_report(9);
            for (member, &(delay_ms, gap_ms)) in report.members[1..].iter_mut().zip(peers) {
                member.recent_delay_us = Some(1_000 * delay_ms);
                member.recent_gap_ms = if gap_ms > 2 * report.delta_ms { gap_ms } else { 0 };
            }
            diagnose_status(&mut report);
            report.tolerance.unwrap()
        };
        let mut worse_peers = peers.clone();
        worse_peers[index] = (peers[index].0 + delay_increase_ms, peers[index].1 + gap_increase_ms);
        let (before, after) = (measure_figures(&peers), measure_figures(&worse_peers));
        assert!(after.worst_delay_us >= before.worst_delay_us);
        assert!(after.quorum_delay_us >= before.quorum_delay_us);
        assert!(after.spare_count <= before.spare_count);
    }
}

#[test]
fn bulk_rate_below_half_of_its_normal_share_is_reported() {
    for (percent, expected) in [(43, &[][..]), (42, &["bulk_backoff"])] {
        let mut report = create_report(4);
        report.control.as_mut().unwrap().bulk_ingress_percent = percent;
        assert_eq!(list_findings(&mut report), expected);
    }
}

#[test]
fn bulk_fault_toward_nearly_all_peers_points_to_this_node() {
    for (affected_count, is_local) in [(3, false), (5, true)] {
        for code in [FindingCode::BulkAbsent, FindingCode::SlowBulk] {
            let mut report = create_report(7);
            for member in &mut report.members[1..=affected_count] {
                match code {
                    FindingCode::BulkAbsent => member.is_bulk_connected = false,
                    _ => member.bulk_round_trip_us = Some(900_000),
                }
            }
            diagnose_status(&mut report);
            let action = &report.get_finding(code).unwrap().action;
            assert_eq!(action.contains("this host's link"), is_local, "{action}");
        }
    }
}

#[test]
fn halt_is_blamed_on_clocks_only_if_they_can_cause_it() {
    for (indexes, expected) in [(3..4, "no_finality"), (2..4, "no_finality bank-2 bank-3")] {
        let mut report = create_report(4);
        report.finality_age_ms = 60_000;
        indexes.for_each(|index| report.members[index].clock_offset_ms = Some(3_000));
        assert_eq!(list_findings(&mut report)[0], expected);
    }
}

#[test]
fn manual_has_a_row_for_every_finding() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/monitoring.md");
    let manual = std::fs::read_to_string(path).unwrap();
    for code in FindingCode::ALL {
        assert!(
            manual.contains(&format!("\n| `{code}` |")),
            "no row for {code}"
        );
    }
}

#[test]
fn blocked_syncs_count_as_faults_without_a_fork_warning() {
    for (payload, has_fork_warning) in [([1], false), ([4], false), ([2], true), ([6], true)] {
        let faults = StorageFaults::decode_flags(&payload);
        assert_eq!(
            faults.encode_message(&[], None, 4),
            Some(vec![payload[0] | 64])
        );
        let mut report = create_report(4);
        let control = report.control.as_mut().unwrap();
        control.storage_faults = faults;
        control.links[1].storage_faults = faults;
        assert!(list_findings(&mut report).contains(&"validator_storage bank-1".to_owned()));
        let message = &report
            .get_finding(FindingCode::ToleranceExceeded)
            .unwrap()
            .message;
        assert!(message.starts_with("2 faulty"), "{message}");
        assert_eq!(message.contains("fork"), has_fork_warning, "{message}");
    }
}

#[test]
fn write_ahead_log_sync_is_only_slow_until_the_progress_timeout() {
    let timeout_ms = create_report(4).get_progress_timeout_ms();
    for (wait_ms, expected) in [
        (51, &["slow_disk"][..]),
        (timeout_ms, &["slow_disk"]),
        (timeout_ms + 1, &["tolerance_low", "slow_disk"]),
    ] {
        let mut report = create_report(4);
        let control = report.control.as_mut().unwrap();
        control.wal_wait_ms = wait_ms;
        control.storage_faults.is_wal_blocked = is_wal_blocked(wait_ms, 50, 0);
        assert_eq!(list_findings(&mut report), expected);
    }
}

#[test]
fn peers_that_have_yet_to_start_an_epoch_are_not_stalling() {
    for (uptime_ms, expected) in [(500, MemberState::Unknown), (2_001, MemberState::Down)] {
        let mut report = create_report(7);
        (report.is_entering_epoch, report.epoch_age_ms) = (true, uptime_ms);
        for index in 2..7 {
            disconnect_peer(&mut report, index);
            report.members[index].recent_gap_ms = uptime_ms;
        }
        diagnose_status(&mut report);
        assert_eq!(report.members[2].state, expected);
        assert_eq!(
            report.get_finding(FindingCode::ToleranceExceeded).is_some(),
            expected == MemberState::Down
        );
    }
}

#[test]
fn abstention_at_the_start_of_an_epoch_is_no_fault() {
    for is_entering_epoch in [true, false] {
        let mut report = create_report(5);
        (report.is_entering_epoch, report.uptime_ms) = (is_entering_epoch, 5_000);
        let control = report.control.as_mut().unwrap();
        control.phase = Phase::Abstaining;
        (control.links.iter_mut()).for_each(|link| link.is_abstaining = true);
        diagnose_status(&mut report);
        let faulty_count = (report.members.iter())
            .filter(|member| member.state.is_faulty())
            .count();
        assert_eq!(faulty_count, if is_entering_epoch { 0 } else { 5 });
    }
}

#[test]
fn links_from_before_the_first_block_of_an_epoch_show_no_fault() {
    for (control_height, epoch_age_ms, expected_count) in
        [(11, 100, 0), (12, 100, 3), (0, 100, 3), (11, 60_000, 3)]
    {
        let mut report = create_report(5);
        (report.finalized.height, report.epoch_age_ms) = (Height(12), epoch_age_ms);
        let control = report.control.as_mut().unwrap();
        control.finalized_height = Height(control_height);
        (control.links[2..].iter_mut()).for_each(|link| link.is_live = false);
        report.detect_epoch_entry(Height(12), 6_000);
        assert!(!report.is_entering_epoch);
        diagnose_status(&mut report);
        assert_eq!(report.tolerance.unwrap().untimely_count, expected_count);
    }
}

/// A known issue: a control report without a finalized height also follows a restart, where its links must count.
#[test]
#[should_panic(expected = "the first block raises a fork alarm")]
fn links_from_before_the_first_block_of_a_network_raise_no_fork_alarm() {
    let has_fork_alarm = |finalized_height| {
        let mut report = create_report(5);
        (report.finalized.height, report.epoch_age_ms) = (Height(finalized_height), 100);
        report.has_finalized = finalized_height > 0;
        let control = report.control.as_mut().unwrap();
        (control.links[2..].iter_mut()).for_each(|link| link.is_live = false);
        report.detect_epoch_entry(Height(1), 6_000);
        diagnose_status(&mut report);
        report.get_finding(FindingCode::ToleranceExceeded).is_some()
    };
    assert!(!has_fork_alarm(0));
    assert!(!has_fork_alarm(1), "the first block raises a fork alarm");
}

#[test]
fn peers_that_leave_a_finished_epoch_first_are_not_down() {
    for (boundary_age_ms, expected) in [(None, true), (Some(900), false), (Some(2_001), true)] {
        let mut report = create_report(7);
        report.control.as_mut().unwrap().boundary_age_ms = boundary_age_ms;
        for index in 2..7 {
            disconnect_peer(&mut report, index);
            report.members[index].recent_gap_ms = 500;
        }
        diagnose_status(&mut report);
        for code in [FindingCode::ToleranceExceeded, FindingCode::NoQuorum] {
            assert_eq!(report.get_finding(code).is_some(), expected, "{code}");
        }
    }
}

#[test]
fn outage_names_the_validator_that_lags_or_has_no_bulk_link() {
    let faults: [fn(&mut StatusReport); 2] = [
        |report| report.members[1].is_bulk_connected = false,
        |report| {
            report.control.as_mut().unwrap().links[1]
                .storage_faults
                .is_lagging = true
        },
    ];
    for add_fault in faults {
        let mut report = create_report(4);
        add_fault(&mut report);
        let mut outage = report.clone();
        diagnose_status(&mut report);
        assert_eq!(report.tolerance.unwrap().spare_count, 0);

        disconnect_peer(&mut outage, 2);
        outage.waits.certification_ms = 60_000;
        assert_eq!(list_findings(&mut outage)[0], "payments_not_settled bank-1");
        let finding = outage.get_finding(FindingCode::ToleranceExceeded).unwrap();
        assert!(!finding.message.contains("fork"), "{finding}");
    }
}

#[test]
fn node_that_is_cut_off_or_has_no_block_reports_no_halt() {
    for (height, peer_count, has_timed_out, expected) in [
        (7, 1, true, Verdict::Stopped),
        (7, 0, false, Verdict::Stopped),
        (7, 0, true, Verdict::NotServing),
        (0, 1, false, Verdict::NotServing),
    ] {
        let mut report = create_report(5);
        (report.finalized.height, report.finality_age_ms) = (Height(height), 60_000);
        for index in 1 + peer_count..5 {
            disconnect_peer(&mut report, index);
            report.control.as_mut().unwrap().links[index].has_timed_out = has_timed_out;
        }
        diagnose_status(&mut report);
        assert_eq!(report.verdict, expected, "{:?}", report.findings);
    }
}

#[test]
fn suspended_node_reports_a_halt_if_it_reaches_only_a_minority() {
    for (connected_count, expected) in [(1, Verdict::Stopped), (0, Verdict::NotServing)] {
        let mut report = create_report(3);
        (report.control, report.own_index, report.finality_age_ms) = (None, None, 60_000);
        report.membership = Some(Membership {
            name: "bank-3".to_owned(),
            standing: Standing::Suspended,
        });
        report.upstreams = Vec::from_iter((0..3).map(|index| UpstreamReport {
            name: format!("bank-{index}"),
            address: String::new(),
            is_connected: index < connected_count,
            last_error: None,
        }));
        diagnose_status(&mut report);
        assert_eq!(report.verdict, expected, "{:?}", report.findings);
    }
}

#[test]
fn restarted_node_reports_the_outage_since_its_last_block() {
    let mut report = create_report(4);
    (
        report.has_finalized,
        report.finality_age_ms,
        report.unix_time_ms,
    ) = (false, 10_800, 43_000);
    report.recent_blocks.push(crate::operator::BlockReport {
        height: vatrena_types::Height(7),
        hash: vatrena_types::Digest::ZERO,
        view: 0,
        timestamp_ms: 1_000,
        batch_count: 0,
    });
    diagnose_status(&mut report);
    assert!(
        report.findings[0].message.contains("for 42.0 s"),
        "{}",
        report.findings[0]
    );
}

#[test]
fn ids_that_fill_the_disk_are_reported_only_without_a_window() {
    for (id_window_days, added_count, is_reported) in
        [(None, 20, true), (None, 10, false), (Some(5), 20, false)]
    {
        let (mut report, mut trends) = (create_report(4), Trends::default());
        (report.id_window_days, report.index.free_bytes) = (id_window_days, 23 * 1_000);
        for id_count in [0, added_count] {
            report.index.id_count = id_count;
            trends.apply_trends(&mut report, Instant::now());
        }
        assert_eq!(list_findings(&mut report) == ["ids_fill_disk"], is_reported);
    }
}

#[test]
fn spare_count_leaves_a_quorum_with_disk_space() {
    for (full_count, expected_spare_count, expected_findings) in [
        (0, 2, &[][..]),
        (1, 1, &["validator_disks_full bank-1"]),
        (2, 0, &["validator_disks_full bank-1 bank-2"]),
        (4, 0, &["validator_disks_full bank-1 bank-2 bank-3 bank-4"]),
    ] {
        let mut report = create_report(5);
        let faults = StorageFaults {
            lacks_disk_space: true,
            ..StorageFaults::default()
        };
        let message = faults.encode_message(&[], None, 4).unwrap();
        for link in &mut report.control.as_mut().unwrap().links[1..=full_count] {
            link.storage_faults = StorageFaults::decode_flags(&message);
        }
        assert_eq!(list_findings(&mut report), expected_findings);
        let is_stop_safe = crate::planned_stop::check_planned_stop(&report).is_ok();
        assert_eq!(is_stop_safe, expected_spare_count > 0);
        assert_eq!(report.tolerance.unwrap().spare_count, expected_spare_count);
    }
}

#[test]
fn validator_that_cannot_vote_or_certify_now_is_not_spare() {
    let own_faults: [fn(&mut StatusReport); 3] = [
        |report| report.api.is_catching_up = true,
        |report| report.index.missing_block_count = 1,
        |report| {
            report
                .control
                .as_mut()
                .unwrap()
                .storage_faults
                .is_recovering = true
        },
    ];
    for (index, add_fault) in own_faults.into_iter().enumerate() {
        let (mut own_report, mut peer_report) = (create_report(4), create_report(4));
        add_fault(&mut own_report);
        let faults = StorageFaults {
            is_lagging: !own_report.can_certify_results(),
            ..own_report.get_faults(0)
        };
        let message = faults
            .encode_message(&[], None, 4)
            .expect("the validator reports a fault");
        peer_report.control.as_mut().unwrap().links[1].storage_faults =
            StorageFaults::decode_flags(&message);
        for report in [&mut own_report, &mut peer_report] {
            diagnose_status(report);
            assert_eq!(
                report.tolerance.as_ref().unwrap().spare_count,
                0,
                "fault {index}"
            );
        }
        assert!(check_planned_stop(&peer_report).is_err(), "fault {index}");
    }
}

#[test]
fn stop_is_refused_beside_a_silent_bulk_link_or_a_link_that_a_peer_has_just_reported() {
    let faults: [fn(&mut StatusReport); 2] = [
        |report| report.members[1].is_bulk_silent = true,
        |report| report.control.as_mut().unwrap().links[1].unlinked_indexes = vec![2],
    ];
    for (index, add_fault) in faults.into_iter().enumerate() {
        let mut report = create_report(4);
        add_fault(&mut report);
        diagnose_status(&mut report);
        assert!(check_planned_stop(&report).is_err(), "fault {index}");
    }
}

#[test]
fn control_link_that_delivers_nothing_is_reported_before_it_is_closed() {
    let mut report = create_report(4);
    report.control.as_mut().unwrap().links[1].silence_ms = 2 * report.delta_ms + 1;
    assert_eq!(Vec::from_iter(report.iter_own_breaches()), [1]);
}

#[test]
fn first_blocks_of_a_network_are_no_lag() {
    let mut report = create_report(4);
    // The first lease follows the first result certificate, and the genesis state has no timestamp.
    report.api.is_catching_up = true;
    report.finalized.timestamp_ms = 1_800_000_000_000;
    report.waits.execution_ms = 1;
    for (height, expected) in [(1, true), (4, true), (5, false)] {
        report.finalized.height = vatrena_types::Height(height);
        assert_eq!(report.can_certify_results(), expected, "height {height}");
    }
}
