//! The decimals of a new currency, which no change can correct later.

use anyhow::{Context, Result, bail};
use vatrena_payment_file::find_minor_unit;
use vatrena_types::CurrencyCode;

/// `CODE` or `CODE:DECIMALS`.
#[derive(Clone, Copy)]
pub struct CurrencyArgument {
    pub code: CurrencyCode,
    pub decimals: u8,
}

impl CurrencyArgument {
    pub fn parse(text: &str) -> Result<Self> {
        let (code, decimals) = match text.split_once(':') {
            Some((code, decimals)) => (code.parse()?, Some(decimals.parse()?)),
            None => (text.parse()?, None),
        };
        let decimals = (decimals.or(find_minor_unit(code))).with_context(|| {
            format!("ISO 4217 has no minor unit for {code}, expected CODE:DECIMALS")
        })?;
        Ok(Self { code, decimals })
    }
}

#[derive(clap::Args)]
pub struct CurrencyOptions {
    /// Accept a new currency whose code or decimals differ from ISO 4217
    #[arg(long)]
    nonstandard_currency: bool,
}

impl CurrencyOptions {
    pub fn check_currency(&self, code: CurrencyCode, decimals: u8) -> Result<()> {
        match describe_deviation(code, decimals) {
            Some(deviation) if !self.nonstandard_currency => bail!(
                "{deviation}, and no change can correct a currency; pass --nonstandard-currency if that is intended"
            ),
            _ => Ok(()),
        }
    }
}

/// Returns how a currency differs from ISO 4217.
pub fn describe_deviation(code: CurrencyCode, decimals: u8) -> Option<String> {
    match find_minor_unit(code) {
        Some(expected) => (expected != decimals).then(|| {
            format!("{code} has {decimals} decimals, but its minor unit in ISO 4217 is {expected}")
        }),
        None => Some(format!("ISO 4217 has no currency {code} with a minor unit")),
    }
}
