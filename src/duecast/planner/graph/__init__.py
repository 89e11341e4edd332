"""The backbone as arrays, and graph algorithms that know nothing of time: Steiner trees and maximum flows."""
