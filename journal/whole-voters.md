# Every voter has all retained history
