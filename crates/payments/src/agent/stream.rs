//! The streams into which a hub's inbox is divided. Each has a part of the member's one feed.

use std::str::FromStr;

use anyhow::{Context, Error, Result};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stream {
    /// Instant payments and their final statuses.
    Instant,
    /// The other messages of other banks.
    Ordinary,
}

impl Stream {
    pub const ALL: [Self; 2] = [Self::Instant, Self::Ordinary];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Instant => "instant",
            Self::Ordinary => "ordinary",
        }
    }
}

impl FromStr for Stream {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut streams = Self::ALL.into_iter();
        streams
            .find(|stream| stream.get_name() == text)
            .with_context(|| format!("expected {}", Self::ALL.map(Self::get_name).join(" or ")))
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StreamSet([bool; Stream::ALL.len()]);

impl StreamSet {
    pub fn contains(self, stream: Stream) -> bool {
        self.0[stream as usize]
    }

    pub fn iter(self) -> impl Iterator<Item = Stream> + Clone {
        (Stream::ALL.into_iter()).filter(move |&stream| self.contains(stream))
    }
}

impl FromIterator<Stream> for StreamSet {
    fn from_iter<I: IntoIterator<Item = Stream>>(streams: I) -> Self {
        let mut set = Self::default();
        for stream in streams {
            set.0[stream as usize] = true;
        }
        set
    }
}
