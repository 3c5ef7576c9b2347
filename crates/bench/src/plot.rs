//! SVG charts drawn from reports.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use plotters::prelude::*;

use crate::report::Report;

const SIZE_PIXELS: (u32, u32) = (860, 440);

/// The fraction of the chart's height that one fault's bar takes.
const INTERVAL_ROW_SHARE: f64 = 0.05;

/// The Okabe-Ito palette, which stays distinguishable with color vision deficiency.
const COLORS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum ChartKind {
    /// Steady commit latency against throughput; one point per report, one curve per workload name
    Load,
    /// Steady commit latency against median block size; one point per report
    BlockSize,
    /// Latency per second of one report, with its faults and view changes
    Timeline,
}

/// Points with an infinite latency are omitted from a series.
#[derive(Default)]
struct Chart {
    title: String,
    x_label: &'static str,
    series: BTreeMap<String, Vec<(f64, f64)>>,
    /// Labelled x ranges, drawn as bars above the curves.
    intervals: Vec<(f64, f64, String)>,
    /// Positions of vertical lines.
    view_changes: Vec<f64>,
}

impl Chart {
    fn add_point(&mut self, label: String, x: f64, latency_ms: Option<f64>) {
        let points = self.series.entry(label).or_default();
        points.extend(latency_ms.map(|latency_ms| (x, latency_ms)));
        points.sort_by(|left, right| left.0.total_cmp(&right.0));
    }
}

pub fn draw_chart(kind: ChartKind, reports: &[Report], path: &Path) -> Result<()> {
    let chart = match kind {
        ChartKind::Load => build_load_chart(reports),
        ChartKind::BlockSize => build_block_size_chart(reports),
        ChartKind::Timeline => {
            ensure!(
                reports.len() == 1,
                "a timeline takes 1 report, not {}",
                reports.len()
            );
            build_timeline_chart(&reports[0])
        }
    };
    render_chart(&chart, path).with_context(|| format!("cannot draw {}", path.display()))
}

fn build_load_chart(reports: &[Report]) -> Chart {
    let mut chart = Chart {
        title: "Commit latency against load".into(),
        x_label: "committed payments per second (thousands)",
        ..Chart::default()
    };
    for report in reports {
        let (x, latency) = (report.committed_per_second / 1e3, report.steady_commit_ms);
        chart.add_point(format!("{} p50", report.name), x, latency.p50);
        chart.add_point(format!("{} p99", report.name), x, latency.p99);
    }
    chart
}

fn build_block_size_chart(reports: &[Report]) -> Chart {
    let mut chart = Chart {
        title: "Latency against block size".into(),
        x_label: "median block size (MB)",
        ..Chart::default()
    };
    for report in reports {
        let x = report.block_bytes.p50 as f64 / 1e6;
        chart.add_point("commit p50".into(), x, report.steady_commit_ms.p50);
        chart.add_point("commit p99".into(), x, report.steady_commit_ms.p99);
        chart.add_point(
            "proposal to receipt p50".into(),
            x,
            report.block_to_receipt_ms.p50,
        );
    }
    chart
}

fn build_timeline_chart(report: &Report) -> Chart {
    let mut chart = Chart {
        title: format!(
            "{}: {} validators, {:.0} payments per second, {} unresolved",
            report.name, report.workload.validators, report.offered_per_second, report.unresolved
        ),
        x_label: "scheduled submit time (s); vertical lines are view changes",
        view_changes: report.view_change_times_s.clone(),
        ..Chart::default()
    };
    for entry in report.timeline.iter().filter(|entry| entry.submitted > 0) {
        let x = entry.second as f64 + 0.5;
        chart.add_point("commit p50".into(), x, entry.commit_p50_ms);
        chart.add_point("commit p99".into(), x, entry.commit_p99_ms);
        chart.add_point("commit max".into(), x, entry.commit_max_ms);
        chart.add_point("settle p99".into(), x, entry.settle_p99_ms);
    }
    for fault in &report.faults.faults {
        let name = fault
            .behavior
            .map_or_else(|| format_name(fault.kind), format_name);
        let label = format!("{name} x {}", fault.validators.as_ref().map_or(0, Vec::len));
        chart.intervals.push((fault.start_s, fault.end_s, label));
    }
    chart
}

/// Returns an enum variant's name as a workload file spells it.
fn format_name(variant: impl serde::Serialize) -> String {
    let value = serde_json::to_value(variant).unwrap_or_default();
    value.as_str().unwrap_or_default().into()
}

fn render_chart(chart: &Chart, path: &Path) -> Result<()> {
    let points = chart.series.values().flatten();
    let (max_x, max_y) = points.fold((0.0_f64, 0.0_f64), |max, point| {
        (max.0.max(point.0), max.1.max(point.1))
    });
    ensure!(
        max_y > 0.0,
        "the reports have no finite latency after the warm-up"
    );
    let interval_share = (INTERVAL_ROW_SHARE * chart.intervals.len() as f64).min(0.6);
    let (max_x, max_y) = (max_x * 1.04, max_y * 1.1 / (1.0 - interval_share));

    let area = SVGBackend::new(path, SIZE_PIXELS).into_drawing_area();
    area.fill(&WHITE)?;
    let mut context = ChartBuilder::on(&area)
        .caption(&chart.title, ("sans-serif", 20))
        .margin(14)
        .x_label_area_size(44)
        .y_label_area_size(60)
        .build_cartesian_2d(0.0..max_x, 0.0..max_y)?;
    (context.configure_mesh())
        .max_light_lines(0)
        .bold_line_style(BLACK.mix(0.08))
        .label_style(("sans-serif", 15))
        .y_label_formatter(&|latency_ms| format!("{latency_ms:.0}"))
        .x_desc(chart.x_label)
        .y_desc("latency (ms)")
        .draw()?;

    for (row, (start_x, end_x, label)) in chart.intervals.iter().enumerate() {
        let get_y = |row: f64| max_y * (1.0 - interval_share * row / chart.intervals.len() as f64);
        let corners = [
            (*start_x, get_y(row as f64)),
            (end_x.min(max_x), get_y(row as f64 + 0.9)),
        ];
        context.draw_series([Rectangle::new(corners, BLACK.mix(0.12).filled())])?;
        let position = (*start_x, get_y(row as f64 + 0.15));
        context.draw_series([Text::new(format!(" {label}"), position, ("sans-serif", 14))])?;
    }
    let view_change_lines = (chart.view_changes.iter())
        .map(|&x| PathElement::new([(x, 0.0), (x, max_y)], BLACK.mix(0.5)));
    context.draw_series(view_change_lines)?;
    for ((label, points), color) in chart.series.iter().zip(COLORS.into_iter().cycle()) {
        let marker_size = if points.len() <= 20 { 3 } else { 0 };
        let series = LineSeries::new(points.iter().copied(), color.filled().stroke_width(2));
        (context.draw_series(series.point_size(marker_size))?)
            .label(label)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], color.stroke_width(2)));
    }
    let has_fault_labels = !chart.intervals.is_empty();
    (context.configure_series_labels())
        .position(if has_fault_labels {
            SeriesLabelPosition::UpperRight
        } else {
            SeriesLabelPosition::UpperLeft
        })
        .label_font(("sans-serif", 15))
        .background_style(WHITE.mix(0.85))
        .border_style(BLACK.mix(0.2))
        .draw()?;
    Ok(area.present()?)
}
