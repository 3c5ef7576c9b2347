//! Ten limbs of alternately 26 and 25 bits, for a multiplier of 32 bits.

use std::hint::black_box;

use super::{Field, LIMB_COUNT};
use crate::vector::{Multiplier32, unroll};

/// Limb k has the weight 2^ceil(25.5 k).
///
/// Sums and differences propagate no carries. In units of a reduced limb, a sum has the size of both operands, and a
/// difference that of the minuend plus 2. A subtrahend and a value to store must have size 1. The left factor
/// of a product may have size 4, and the right one size 3, since it is multiplied by 19 within 32 bits.
#[derive(Clone, Copy)]
pub struct Radix25<V>([V; 10]);

#[inline(always)]
const fn get_limb_bits(index: usize) -> u64 {
    26 - index as u64 % 2
}

impl<V: Multiplier32> Radix25<V> {
    /// A product beyond limb 9 wraps around with the factor 19. One of two odd limbs has twice its column's weight.
    #[inline(always)]
    fn multiply_limbs(left: &[V; 10], right: &[V; 10]) -> Self {
        let wrapped =
            unroll!(index in 0..10 => right[index].multiply_words(V::create_constant(19)));
        let mut columns = [V::create_constant(0); 10];
        unroll!(row in 0..10 => {
            let factors = [left[row], left[row].add_words(left[row])];
            // Loading the right factor again for each row leaves the registers to `columns`.
            let (right, wrapped) = black_box((right, &wrapped));
            unroll!(index in 0..10 => {
                let other = if row + index < 10 { right[index] } else { wrapped[index] };
                let product = factors[row & index & 1].multiply_words(other);
                let column = &mut columns[(row + index) % 10];
                *column = column.add_words(product);
            });
            columns = unroll!(index in 0..10 => columns[index].hide_from_optimizer());
        });
        Self(columns).propagate_carries()
    }
}

impl<V: Multiplier32> Field for Radix25<V> {
    type Vector = V;

    #[inline(always)]
    fn convert_from_limbs(limbs: [V; LIMB_COUNT]) -> Self {
        Self(unroll!(index in 0..10 => match index % 2 {
            0 => limbs[index / 2].keep_low_bits(26),
            _ => limbs[index / 2].shift_right(26),
        }))
    }

    #[inline(always)]
    fn convert_to_limbs(self) -> [V; LIMB_COUNT] {
        unroll!(index in 0..5 => self.0[2 * index].add_words(self.0[2 * index + 1].shift_left(26)))
    }

    #[inline(always)]
    fn add_element(self, other: Self) -> Self {
        Self(unroll!(index in 0..10 => self.0[index].add_words(other.0[index])))
    }

    #[inline(always)]
    fn subtract_element(self, other: Self) -> Self {
        Self(unroll!(index in 0..10 => {
            let modulus_limb = (1 << get_limb_bits(index)) - if index == 0 { 19 } else { 1 };
            let bias = V::create_constant(2 * modulus_limb);
            self.0[index].add_words(bias).subtract_words(other.0[index])
        }))
    }

    /// Two interleaved chains start at limbs 0 and 5, and each ends one limb into the other.
    #[inline(always)]
    fn propagate_carries(self) -> Self {
        let mut limbs = self.0;
        unroll!(index in [0 5 1 6 2 7 3 8 4 9 5 0] => {
            let carry = limbs[index].shift_right(get_limb_bits(index));
            let carry = if index == 9 { carry.multiply_by_19() } else { carry };
            limbs[index] = limbs[index].keep_low_bits(get_limb_bits(index));
            limbs[(index + 1) % 10] = limbs[(index + 1) % 10].add_words(carry);
        });
        Self(limbs)
    }

    /// It is not inlined, so that a point addition fits the instruction cache.
    #[inline(always)]
    fn multiply_element(self, other: Self) -> Self {
        V::call_without_inlining(
            #[inline(always)]
            || Self::multiply_limbs(&self.0, &other.0),
        )
    }

    /// Like [`Self::multiply_limbs`], but a product of two different limbs is computed once and doubled.
    #[inline(always)]
    fn square_element(self) -> Self {
        let limbs = self.0;
        let wrapped =
            unroll!(index in 0..10 => limbs[index].multiply_words(V::create_constant(19)));
        let mut columns = [V::create_constant(0); 10];
        unroll!(left in 0..10 => {
            let doubled = limbs[left].add_words(limbs[left]);
            let factors = [limbs[left], doubled, doubled.add_words(doubled)];
            unroll!(right in 0..10 => if left <= right {
                let factor = factors[usize::from(left < right) + (left & right & 1)];
                let other = if left + right < 10 { limbs[right] } else { wrapped[right] };
                let column = &mut columns[(left + right) % 10];
                *column = column.add_words(factor.multiply_words(other));
            });
        });
        Self(columns).propagate_carries()
    }
}
