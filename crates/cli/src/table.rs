//! Aligned columns on standard output.

use anyhow::Result;

use crate::output::print_line;

/// Prints the first column left-aligned and the others right-aligned. Prints nothing without rows.
pub fn print_table<const N: usize>(headings: [&str; N], mut rows: Vec<[String; N]>) -> Result<()> {
    if rows.is_empty() {
        return Ok(());
    }
    rows.insert(0, headings.map(str::to_owned));
    let measure_column = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [usize; N] = std::array::from_fn(|column| measure_column(column).unwrap_or(0));
    for row in &rows {
        let cells =
            row.iter()
                .zip(widths)
                .enumerate()
                .map(|(column, (cell, width))| match column {
                    0 => format!("{cell:<width$}"),
                    _ => format!("  {cell:>width$}"),
                });
        print_line(cells.collect::<String>())?;
    }
    Ok(())
}

pub fn format_microseconds(microseconds: Option<u64>) -> String {
    microseconds.map_or("-".to_owned(), |value| {
        format!("{:.1} ms", value as f64 / 1e3)
    })
}
