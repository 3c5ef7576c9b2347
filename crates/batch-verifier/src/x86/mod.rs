//! The backends for x86-64, and all of the `unsafe` code of this crate.
//!
//! # Safety
//!
//! No pointer is dereferenced here: memory is accessed through checked slices, and converted to and from vectors by
//! value. The only precondition is that the CPU has the instructions. Each vector type is private to its file, where
//! only one function names it. That function has the target features, and is returned only after their detection.

mod avx2;
mod avx512;

use crate::{Backend, VerifyFunction};

pub fn detect_backend(backend: Backend) -> Option<VerifyFunction> {
    match backend {
        Backend::Avx512Ifma => avx512::detect_backend(),
        Backend::Avx2 => avx2::detect_backend(),
    }
}

/// Evaluates intrinsics in a method of a vector type.
macro_rules! call_intrinsics {
    ($body:expr) => {
        // SAFETY: the methods of a vector type run only after `detect_backend` has found its instructions.
        unsafe { $body }
    };
}
use call_intrinsics;
