//! A number that is published to operators.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

/// A value with no ordering relative to other memory. It is read only for reports; a value that a
/// thread acts on travels through a [watch](crate::watch).
#[derive(Debug, Default)]
pub struct Gauge(GaugeWriter);

impl Gauge {
    pub fn get(&self) -> u64 {
        self.0.0.load(Ordering::Relaxed)
    }

    pub fn set(&self, value: u64) {
        self.0.set(value);
    }

    pub fn add(&self, increment: u64) {
        self.0.add(increment);
    }

    pub fn create_writer(&self) -> GaugeWriter {
        self.0.clone()
    }
}

/// Write-only access to a [`Gauge`].
#[derive(Debug, Default, Clone)]
pub struct GaugeWriter(Arc<AtomicU64>);

impl GaugeWriter {
    pub fn set(&self, value: u64) {
        self.0.store(value, Ordering::Relaxed);
    }

    pub fn add(&self, increment: u64) {
        self.0.fetch_add(increment, Ordering::Relaxed);
    }
}
